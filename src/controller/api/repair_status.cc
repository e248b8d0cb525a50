#include "controller/api/repair_status.h"

#include <algorithm>

#include "base/text.h"

namespace spindown {
namespace {

// From the end of the repair delay. A home that still has no replacement then lacks space.
constexpr Duration kMaxPlanningTime = 10s;

// Returns a server that is off or booting, and that a copy within `run` needs.
const NodeEntry* FindAwaitedNode(const ClusterState& cluster, const RunState& run) {
  const NodeEntry* stopped_source = nullptr;
  bool has_running_source = false;
  bool has_target = false;
  for (const HomeRecord& home : run.homes) {
    const NodeEntry& node = cluster.nodes().at(home.disk.node);
    if (node.record().is_removed || node.power_state() == NodePowerState::kFailed) continue;
    if (!home.is_readable || home.is_damaged) {
      if (!node.is_running()) return &node;
      has_target = true;
    } else if (IsIntact(cluster, home)) {
      has_running_source = has_running_source || node.is_running();
      if (!node.is_running()) stopped_source = &node;
    }
  }
  return has_target && !has_running_source ? stopped_source : nullptr;
}

// Describes the first failed disk that the volume is still placed on.
std::string DescribeUnreplacedDisk(const LeaderView& view, const VolumeRecord& volume) {
  const LeaderEnvironment& environment = view.environment;
  const Duration delay = environment.ToClockDuration(environment.config().controller.repair_delay);
  for (const RunPlacement& run : volume.runs) {
    for (const DiskId disk : run.disks) {
      const NodeEntry& node = view.cluster.nodes().at(disk.node);
      if (node.IsStoppedForMaintenance() && !node.record().is_removed) {
        return fmt::format("waits for `node end-maintenance {}`", FormatNodeName(disk.node));
      }
      const bool has_node_failed = node.power_state() == NodePowerState::kFailed;
      const Duration remaining = node.lifecycle.state_change_time() + delay - environment.GetTime();
      if (has_node_failed && remaining > 0s) {
        return fmt::format("waits up to {:.0f} s for {} to return", ToSeconds(remaining),
                           FormatNodeName(disk.node));
      }
      if (has_node_failed && remaining > -kMaxPlanningTime) return "is being planned";
      if (has_node_failed || node.record().off_state.is_lost ||
          view.cluster.GetDiskState(disk) == DiskState::kFailed) {
        return fmt::format("waits for a disk with space to replace disk {} of {}", disk.index,
                           FormatNodeName(disk.node));
      }
    }
  }
  return "";
}

}  // namespace

std::string DescribeRepair(const LeaderView& view, const VolumeEntry& volume,
                           const VolumeStatus& status) {
  const bool is_degraded = status.redundancy < volume.record().replica_count;
  if (!is_degraded && status.repair_bytes == 0) return "";
  if (status.has_lost_records) return "waits for `volume accept-loss`";
  if (status.redundancy == 0) return "waits for a server with an intact copy";
  if (status.unplaced_bytes > 0) {
    return fmt::format("waits for the placement of {} in free space",
                       FormatSize(status.unplaced_bytes));
  }
  for (const RunState& run : volume.observation.state.runs) {
    const NodeEntry* const node = FindAwaitedNode(view.cluster, run);
    if (node == nullptr) continue;
    const bool is_capped = view.limits.cap() && !view.cluster.IsPowered(*node);
    return fmt::format("waits for {}{}", FormatNodeName(node->id()),
                       is_capped ? ", which the power cap keeps off" : " to boot");
  }
  if (status.repair_bytes > 0) {
    return fmt::format("has {} to copy", FormatSize(status.repair_bytes));
  }
  const std::string wait = DescribeUnreplacedDisk(view, volume.record());
  return wait.empty() ? "waits for the manager to verify copies or to log records again" : wait;
}

}  // namespace spindown
