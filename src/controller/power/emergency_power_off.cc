#include "controller/power/emergency_power_off.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace spindown {
namespace {

constexpr Duration kPollInterval = 250ms;
constexpr Duration kRetryDelay = 2s;
// The time that a node has to commit kOff.
constexpr Duration kPowerOffTimeout = 2s;
// What a forced power-off leaves before the deadline.
constexpr Duration kForceOffMargin = 5s;
// A BMC that loses its power is silent for at least this time.
constexpr Duration kMinOutageDuration = 5s;

}  // namespace

void EmergencyPowerOff::StartRequests(TimePoint deadline) {
  force_time_ = std::min(force_time_, std::max(deadline - kForceOffMargin,
                                               start_time_ + environment_.GetShutdownTimeout()));
  tasks_.CancelAll();
  deadline_ = std::min(deadline_, deadline);
  for (auto& [id, node] : cluster_.nodes()) {
    node.boot_grace_deadline = TimePoint::min();
    tasks_.Spawn(PowerOffServer(node));
  }
  tasks_.Spawn(MonitorBmcs());
}

bool EmergencyPowerOff::DetectPowerReturn() {
  for (const auto& [id, node] : cluster_.nodes()) {
    if (node.record().is_in_maintenance || node.record().is_removed) {
      unpowered_nodes_.erase(id);
      outages_.erase(id);
      continue;
    }
    if (HasBootedAfterOutage(node)) return true;
    // The cancellation of a drain sets kOn without a heartbeat.
    const bool has_rejoined = node.power_state() == NodePowerState::kOn &&
                              node.lifecycle.heartbeat_boot_id() != 0 &&
                              node.lifecycle.heartbeat_time() > node.reading_time;
    if (meter_.IsConfirmedOff(node)) {
      unpowered_nodes_.insert(id);
    } else if (unpowered_nodes_.contains(id) &&
               (has_rejoined ||
                (node.reading && node.reading->power_state != BmcPowerState::kOff))) {
      return true;
    }
  }
  return false;
}

Task<> EmergencyPowerOff::MonitorBmcs() {
  for (;; co_await environment_.clock().SleepFor(kPollInterval)) {
    for (auto& [id, node] : cluster_.nodes()) TrackBmcOutage(node);
  }
}

bool EmergencyPowerOff::MayHaveInheritedBoot(const NodeEntry& node) const {
  const BootId boot_id = node.record().boot_id;
  return node.lifecycle.heartbeat_boot_id() != boot_id &&
         !completed_boots_.contains({node.id(), boot_id}) &&
         environment_.GetTime() - node.lifecycle.state_change_time() <
             kMaxBmcStateDelay + environment_.GetBootTimeout();
}

void EmergencyPowerOff::TrackBmcOutage(NodeEntry& node) {
  const TimePoint now = environment_.GetTime();
  const Duration boot_timeout = environment_.GetBootTimeout();
  if (node.lifecycle.pending_boot()) booting_nodes_.insert(node.id());
  if (node.is_running()) booting_nodes_.erase(node.id());
  const bool has_timed_out = node.lifecycle.IsSilent() && !MayHaveInheritedBoot(node);
  if (!node.is_bmc_silent || booting_nodes_.contains(node.id()) ||
      (!node.IsStoredAsOff() && !has_timed_out)) {
    const auto found = outages_.find(node.id());
    if (found != outages_.end() && now - found->second.end_time > boot_timeout) {
      outages_.erase(found);
    }
    return;
  }
  BmcOutage& outage =
      outages_.try_emplace(node.id(), BmcOutage{node.record().boot_id, now, now}).first->second;
  if (now - std::exchange(outage.end_time, now) > kRetryDelay) outage.start_time = now;
  if (now - outage.start_time < kMinOutageDuration || now < force_time_ + kForceOffMargin) return;
  // A deadline that can still be met takes precedence.
  node.boot_grace_deadline = now < deadline_
                                 ? std::min(now + boot_timeout, deadline_ - kForceOffMargin)
                                 : now + boot_timeout;
}

bool EmergencyPowerOff::HasBootedAfterOutage(const NodeEntry& node) const {
  const auto found = outages_.find(node.id());
  if (found == outages_.end() || node.is_bmc_silent || !node.reading) return false;
  if (node.record().boot_id > found->second.boot_id) return true;
  return node.reading->has_process_state() &&
         (node.reading->power_state == BmcPowerState::kPoweringOn ||
          (node.reading->process_id != 0 && node.process_id != 0 &&
           node.reading->process_id != node.process_id));
}

std::optional<ResetType> EmergencyPowerOff::SelectReset(const NodeEntry& node) const {
  if (!cluster_.IsPowered(node) || !node.observation.has_power_control() ||
      unpowered_nodes_.contains(node.id()) || node.GetBmcPowerState() == BmcPowerState::kOff) {
    return std::nullopt;
  }
  const TimePoint now = environment_.GetTime();
  // A firmware update may be running during a maintenance.
  if (now >= force_time_ && !node.record().is_in_maintenance) return ResetType::kForceOff;
  // A node cannot commit kOff while the metadata store is unreachable.
  const bool may_commit_off = store_.IsTermConfirmed() && now < start_time_ + kPowerOffTimeout;
  if (may_commit_off || node.lifecycle.is_shutdown_pending() ||
      node.GetBmcPowerState() == BmcPowerState::kPoweringOff) {
    return std::nullopt;
  }
  return ResetType::kGracefulShutdown;
}

Task<> EmergencyPowerOff::PowerOffServer(NodeEntry& node) {
  std::set<std::pair<BootId, ResetType>> accepted_resets;
  for (;; co_await environment_.clock().SleepFor(kPollInterval)) {
    const std::optional<ResetType> type = SelectReset(node);
    const BootId boot_id = node.record().boot_id;
    if (!type || accepted_resets.contains({boot_id, *type})) continue;
    const auto check_state = [&]() -> Result<> {
      if (SelectReset(node)) return {};
      return MakeError(ErrorCode::kConflict, "its power state has changed");
    };
    const Result<> sent = co_await meter_.ResetServer(node, *type, {.check_state = check_state});
    if (sent) {
      accepted_resets.emplace(boot_id, *type);
      continue;
    }
    spdlog::warn("cannot shut down {}: {}", FormatNodeName(node.id()), sent.error().message);
    co_await environment_.clock().SleepFor(kRetryDelay);
  }
}

}  // namespace spindown
