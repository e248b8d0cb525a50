#include "controller/state/node_lifecycle.h"

#include <limits>
#include <utility>

#include "base/text.h"

namespace spindown {

NodeLifecycle::NodeLifecycle(NodeObservation& node, const Clock& clock, EventLog& events,
                             Trigger& changed)
    : node_(node), clock_(clock), events_(events), changed_(changed) {
  node_.power_state = node_.record.is_removed ? NodePowerState::kOff : node_.record.power_state;
}

std::optional<BmcPowerState> NodeLifecycle::GetBmcPowerState() const {
  return reading_time_ < min_reading_time_ ? std::nullopt : bmc_power_state_;
}

bool NodeLifecycle::IsSilent() const {
  return state() == NodePowerState::kFailed && has_timed_out_ && !pending_boot_ &&
         GetBmcPowerState().value_or(BmcPowerState::kOn) == BmcPowerState::kOn;
}

bool NodeLifecycle::HasBootEnded(BootId boot_id) const {
  return boot_id != node_.record.boot_id || node_.record.power_state == NodePowerState::kOff ||
         (pending_boot_ && boot_id <= pending_boot_->ignored_boot_id);
}

void NodeLifecycle::ApplyRecord(const NodeRecord& previous) {
  const NodeRecord& record = node_.record;
  const bool is_new_boot = record.boot_id != previous.boot_id;
  if (is_new_boot) report_time_.reset();
  if (record.is_removed) {
    pending_boot_.reset();
    SetState(NodePowerState::kOff, "removed by the operator");
  } else if (record.power_state == NodePowerState::kOff) {
    if (!is_new_boot && previous.power_state == NodePowerState::kOff) return;
    SetState(NodePowerState::kOff,
             state() == NodePowerState::kDraining ? state_reason_ : "drained");
  } else if (is_running()) {
    const bool is_draining = record.power_state == NodePowerState::kDraining;
    SetState(record.power_state, is_draining ? state_reason_ : "the power-off was cancelled");
  }
}

void NodeLifecycle::RecordBmcPowerState(std::optional<BmcPowerState> state,
                                        TimePoint reading_time) {
  if (state && !is_running() && GetBmcPowerState() != state) changed_.Set();
  bmc_power_state_ = state;
  reading_time_ = reading_time;
  if (GetBmcPowerState() == BmcPowerState::kOff) is_shutdown_pending_ = false;
}

bool NodeLifecycle::RecordHeartbeat(BootId boot_id) {
  const bool is_first = std::exchange(heartbeat_boot_id_, boot_id) != boot_id;
  heartbeat_time_ = clock_.GetTime();
  if (is_first || !is_running()) running_since_ = heartbeat_time_;
  if (is_running()) return is_first;
  if (state() == NodePowerState::kFailed ||
      (pending_boot_ && pending_boot_->ignored_boot_id != 0)) {
    rejoin_time_ = heartbeat_time_;
  }
  pending_boot_.reset();
  SetState(node_.record.power_state, is_first ? "booted" : "heartbeats resumed");
  return is_first;
}

void NodeLifecycle::RecordReport(TimePoint report_time) {
  if (!std::exchange(report_time_, report_time)) changed_.Set();
}

void NodeLifecycle::MarkFailed(std::string reason, bool is_timeout) {
  has_timed_out_ = is_timeout;
  SetState(NodePowerState::kFailed, std::move(reason));
}

void NodeLifecycle::BeginBoot() { pending_boot_ = PendingBoot{.start_time = clock_.GetTime()}; }

void NodeLifecycle::ConfirmBootCommand(BootId ignored_boot_id) {
  pending_boot_ = PendingBoot{
      .start_time = clock_.GetTime(), .is_commanded = true, .ignored_boot_id = ignored_boot_id};
}

void NodeLifecycle::MarkBooting(std::string reason) {
  SetState(NodePowerState::kBooting, std::move(reason));
}

void NodeLifecycle::FailBoot(std::string reason) {
  pending_boot_.reset();
  if (!is_running()) MarkFailed(std::move(reason));
}

// No manager may learn that a booting node is running before it is off.
void NodeLifecycle::BeginForcedOff() {
  if (pending_boot_) pending_boot_->ignored_boot_id = std::numeric_limits<BootId>::max();
}

void NodeLifecycle::CancelForcedOff() {
  if (pending_boot_) pending_boot_->ignored_boot_id = 0;
}

void NodeLifecycle::CompleteForcedOff(std::string reason) {
  pending_boot_.reset();
  if (state() != NodePowerState::kBooting) return;
  if (node_.record.power_state != NodePowerState::kOff) return MarkFailed(std::move(reason));
  SetState(NodePowerState::kOff, std::move(reason));
}

void NodeLifecycle::SetState(NodePowerState state, std::string reason) {
  const NodePowerState previous = std::exchange(node_.power_state, state);
  if (previous == state) return;
  state_change_time_ = clock_.GetTime();
  // The BMC can report a shutdown before the controller learns of it.
  const bool stays_off = previous == NodePowerState::kDraining &&
                         (state == NodePowerState::kOff || state == NodePowerState::kFailed) &&
                         GetBmcPowerState() == BmcPowerState::kOff;
  if (!stays_off) min_reading_time_ = state_change_time_;
  is_shutdown_pending_ = state == NodePowerState::kOff && !stays_off;
  state_reason_ = reason;
  power_off_revision_ = 0;
  if (!is_running()) report_time_.reset();
  for (DiskReport& disk : node_.disks) {
    if (is_running() && disk.state == DiskState::kOff) disk.state = DiskState::kStandby;
    if (!is_running() && disk.state != DiskState::kFailed) disk.state = DiskState::kOff;
  }
  events_.RecordEvent(fmt::format("node_{}", FormatEnum(state)), FormatNodeName(node_.record.id),
                      std::move(reason));
  changed_.Set();
}

}  // namespace spindown
