#include "controller/membership/node_status.h"

#include <algorithm>

#include "controller/membership/restart_preparer.h"
#include "controller/power/power_off_sequencer.h"
#include "controller/state/disk_power.h"

namespace spindown {
namespace {

// A node reports a change promptly, so its report is preferred to an older reading.
constexpr Duration kMaxReadingAge = 1s;

std::string GetReason(const LeaderView& view, const NodeEntry& node) {
  if (node.record().is_in_maintenance) {
    if (!node.is_running()) return "maintenance";
    const Result<> idle = CheckNoDuties(view, node);
    return "maintenance; " + (idle ? "it can be stopped" : idle.error().message);
  }
  if (node.power_state() == NodePowerState::kDraining) {
    const std::string obstacle = FindPowerOffObstacle(view, node);
    if (!obstacle.empty()) {
      return fmt::format("{}; waiting: {}", node.lifecycle.state_reason(), obstacle);
    }
  }
  const NodePlan* const plan = view.planner.FindNodePlan(node.id());
  if (plan != nullptr && node.power_state() == NodePowerState::kOff && !node.record().is_removed &&
      !view.limits.is_shutting_down()) {
    return plan->should_be_powered ? "about to boot: " + plan->reason : plan->reason;
  }
  return plan != nullptr && node.power_state() == NodePowerState::kOn
             ? plan->reason
             : node.lifecycle.state_reason();
}

}  // namespace

NodeStatus GetNodeStatus(const LeaderView& view, const NodeEntry& node) {
  NodeStatus status{.power_state = node.power_state(), .reason = GetReason(view, node)};
  if (status.power_state == NodePowerState::kOff && view.cluster.IsPowered(node)) {
    status.power_state = NodePowerState::kDraining;
  }
  if (node.power_state() == NodePowerState::kOff && node.record().off_state.is_lost) {
    status.power_state = NodePowerState::kFailed;
    status.reason = "the server is off and cannot be booted";
  }

  // Only the BMC simulator reports disks and the process.
  if (node.reading) status.disks = node.reading->disks;
  const bool is_reading_current =
      status.disks.size() == node.observation.disks.size() && node.GetBmcPowerState() &&
      (!node.is_running() || view.environment.GetTime() - node.reading_time < kMaxReadingAge);
  const uint32_t reported_process_id = node.is_running() ? node.process_id : 0;
  if (const uint32_t id = is_reading_current ? node.reading->process_id : reported_process_id) {
    status.process_id = id;
  }

  status.disks.resize(node.observation.disks.size());
  for (size_t index = 0; index < status.disks.size(); ++index) {
    const DiskReport& report = node.observation.disks[index];
    // The last report of a stopped node can count records that have since been re-logged.
    if (node.is_running() || node.occupancy[index].stream_count > 0) {
      status.live_log_bytes += report.live_log_bytes;
      status.max_log_fill_fraction =
          std::max(status.max_log_fill_fraction, report.log_fill_fraction);
    }
    if (is_reading_current) continue;
    const bool is_slot_off = report.is_slot_off && report.state == DiskState::kStandby;
    status.disks[index].state = is_slot_off ? DiskState::kOff : report.state;
    status.disks[index].spin_up_count =
        std::max<uint64_t>(status.disks[index].spin_up_count, report.spin_up_count);
    status.disks[index].watts = GetDiskWatts(GetDiskPower(view.environment, node.record(), index),
                                             report.state, is_slot_off);
  }
  return status;
}

}  // namespace spindown
