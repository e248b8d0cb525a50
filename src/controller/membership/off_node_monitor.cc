#include "controller/membership/off_node_monitor.h"

#include <algorithm>
#include <chrono>
#include <utility>

namespace spindown {
namespace {

constexpr Duration kPollInterval = 10s;  // Model time.
constexpr Duration kMinStoredOffDuration = 10min;
// Servers that powered off together are checked within about 50 boot times.
constexpr size_t kNodesPerConcurrentCheck = 50;

bool IsOff(const NodeEntry& node) {
  return (node.record().power_state == NodePowerState::kOff ||
          node.power_state() == NodePowerState::kOff) &&
         !node.record().is_removed;
}

bool IsBmcUnusable(const NodeEntry& node) { return node.is_bmc_silent || !node.reading; }

// If most running servers have a silent BMC too, the silence is no evidence about any one server.
bool IsManagementNetworkDown(const ClusterState& cluster) {
  const bool is_any_running = std::ranges::any_of(
      cluster.nodes(), [](const auto& entry) { return entry.second.is_running(); });
  size_t bmc_count = 0;
  size_t silent_count = 0;
  for (const auto& [id, node] : cluster.nodes()) {
    const bool may_run = is_any_running ? node.is_running() : node.lifecycle.IsSilent();
    if (!may_run || node.record().bmc_url.empty()) continue;
    ++bmc_count;
    if (node.is_bmc_silent) ++silent_count;
  }
  return 2 * silent_count > bmc_count;
}

}  // namespace

Task<> OffNodeMonitor::RunLoop() {
  LoadFailedDisks();
  for (;;) {
    co_await environment_.model_clock().SleepFor(kPollInterval);
    if (!history_.is_confirmed()) continue;
    UpdateSuspicions();
    ScheduleChecks();
    for (const auto& [id, period] : periods_) {
      NodeEntry& node = cluster_.nodes().at(id);
      if (IsOff(node) && node.record().boot_id == period.boot_id) co_await StoreOffState(node);
    }
  }
}

Task<> OffNodeMonitor::StoreOffState(NodeEntry& node) {
  NodeRecord record = node.record();
  const OffState previous = std::exchange(record.off_state, BuildOffState(node));
  const bool is_newly_lost = record.off_state.is_lost && !previous.is_lost;
  const char* const reason = IsBmcUnusable(node) ? "the server is off and its BMC does not answer"
                                                 : "the server does not boot";
  if (record.power_state != NodePowerState::kOff) {
    // A boot has registered without sending a heartbeat. It may still do so, which would not clear
    // a stored finding.
    if (is_newly_lost) node.lifecycle.MarkFailed(reason);
    co_return;
  }
  if (record.off_state == previous) co_return;
  if (co_await cluster_.SwapNodeRecord(std::move(record)) && is_newly_lost) {
    environment_.probes().RecordHit("controller.off_node_lost");
    events_.RecordEvent("node_lost", FormatNodeName(node.id()), reason);
  }
}

void OffNodeMonitor::LoadFailedDisks() {
  for (auto& [id, node] : cluster_.nodes()) {
    for (const uint32_t index : node.record().off_state.failed_disks) {
      node.observation.disks.at(index).state = DiskState::kFailed;
    }
  }
}

void OffNodeMonitor::UpdateSuspicions() {
  const TimePoint now = environment_.model_clock().GetTime();
  const bool is_network_down = IsManagementNetworkDown(cluster_);
  for (const auto& [id, node] : cluster_.nodes()) {
    if (!IsOff(node)) {
      periods_.erase(id);
      continue;
    }
    OffPeriod& period = periods_[id];
    if (period.boot_id != node.record().boot_id) period = {node.record().boot_id, now};
    const bool is_unreachable = IsBmcUnusable(node) && (!is_network_down || IsOverdue(node));
    if (limits_.is_shutting_down() || node.record().is_in_maintenance ||
        (!is_unreachable && node.power_state() != NodePowerState::kFailed)) {
      period.suspicion_time.reset();
    } else if (!period.suspicion_time) {
      period.suspicion_time = now;
    }
  }
}

void OffNodeMonitor::ScheduleChecks() {
  auto& nodes = cluster_.nodes();
  size_t check_count = 0;
  for (auto& [id, node] : nodes) {
    // The BootSequencer retries a failed boot by itself.
    if (node.lifecycle.report_time() || node.record().is_removed ||
        node.power_state() == NodePowerState::kFailed) {
      node.observation.is_check_due = false;
    }
    if (node.observation.is_check_due) ++check_count;
  }
  for (const auto& [id, period] : periods_) {
    const NodeEntry& node = nodes.at(id);
    const bool is_due = node.record().off_state.is_lost ||
                        (IsOverdue(node) && check_count <= nodes.size() / kNodesPerConcurrentCheck);
    if (node.observation.is_check_due || node.power_state() != NodePowerState::kOff ||
        IsBmcUnusable(node) || !is_due || node.record().is_in_maintenance) {
      continue;
    }
    environment_.probes().RecordHit("controller.off_node_check_due");
    node.observation.is_check_due = true;
    ++check_count;
  }
}

OffState OffNodeMonitor::BuildOffState(const NodeEntry& node) const {
  const Clock& clock = environment_.model_clock();
  const Duration repair_delay = environment_.config().controller.repair_delay;
  const OffPeriod& period = periods_.at(node.id());
  OffState state = node.record().off_state;
  // A short power-off costs no write.
  if (!state.start_time && GetOffDuration(node) >= kMinStoredOffDuration) {
    state.start_time = clock.GetWallTime() - GetOffDuration(node);
  }
  state.is_lost |=
      period.suspicion_time && clock.GetTime() - *period.suspicion_time >= repair_delay;
  state.failed_disks.clear();
  for (uint32_t index = 0; index < node.observation.disks.size(); ++index) {
    if (node.observation.disks[index].state == DiskState::kFailed) {
      state.failed_disks.push_back(index);
    }
  }
  return state;
}

// A jump of the wall clock in either direction can only bring a check forward within this term.
Duration OffNodeMonitor::GetOffDuration(const NodeEntry& node) const {
  const Clock& clock = environment_.model_clock();
  const WallTime now = clock.GetWallTime();
  return std::max(clock.GetTime() - periods_.at(node.id()).start_time,
                  std::chrono::abs(now - node.record().off_state.start_time.value_or(now)));
}

bool OffNodeMonitor::IsOverdue(const NodeEntry& node) const {
  return GetOffDuration(node) >= environment_.config().controller.off_check_interval;
}

}  // namespace spindown
