#include "fault_simulation/convergence.h"

#include <set>

#include "fault_simulation/rack_checker.h"

namespace spindown::fault_simulation {
namespace {

std::string FindRunObstacle(const ClusterObservation& cluster, const RunState& run,
                            uint32_t replica_count) {
  std::set<NodeId> nodes;
  for (const HomeRecord& home : run.homes) {
    const NodeObservation& node = cluster.nodes.at(home.disk.node);
    if (!home.is_readable) return fmt::format("home {} is not readable", home.id);
    if (home.is_damaged) return fmt::format("home {} is damaged", home.id);
    if (node.record.is_removed || node.disks.at(home.disk.index).state == DiskState::kFailed) {
      return fmt::format("home {} is on a lost disk", home.id);
    }
    nodes.insert(home.disk.node);
  }
  if (nodes.size() == replica_count && run.homes.size() == replica_count) return {};
  return fmt::format("a run has {} homes on {} nodes", run.homes.size(), nodes.size());
}

std::string FindVolumeObstacle(const ClusterObservation& cluster, const VolumeObservation& volume,
                               const VolumeState& state) {
  if (volume.report->phase != ManagerPhase::kServing) return "it does not serve";
  if (state.runs.size() != volume.record->runs.size()) return "a resize is incomplete";
  for (const RunState& run : state.runs) {
    std::string obstacle = FindRunObstacle(cluster, run, volume.record->replica_count);
    if (!obstacle.empty()) return obstacle;
  }
  if (volume.report->offloaded_bytes == 0) return {};
  return fmt::format("{} bytes are off-loaded", volume.report->offloaded_bytes);
}

}  // namespace

std::string FindConvergenceObstacle(SimulationContext& context) {
  const Leader* leader = context.cluster.FindLeader();
  if (leader == nullptr) return "there is no leader";
  const ClusterObservation& cluster = leader->observation();
  for (const auto& [id, volume] : cluster.volumes) {
    const std::string obstacle =
        FindVolumeObstacle(cluster, volume, context.GetMetadata<VolumeState>(id));
    if (obstacle.empty()) continue;
    return fmt::format("volume {}: {} [{}]", id, obstacle, volume.report->blocked_reason);
  }
  for (const auto& [id, node] : cluster.nodes) {
    if (node.record.is_removed) continue;
    if (node.power_state == NodePowerState::kFailed) return FormatNodeName(id) + " is failed";
    if (node.power_state != NodePowerState::kOn) continue;
    for (const DiskReport& disk : node.disks) {
      if (disk.live_log_bytes > 0) return FormatNodeName(id) + " has live log records";
    }
  }
  return FindSingleRackData(context);
}

Task<> WaitUntilDestructionIsDetected(SimulationContext& context) {
  while (context.is_machine_destroyed) {
    const Leader* const leader = co_await context.cluster.WaitForLeader();
    const auto& nodes = leader->observation().nodes;
    const auto node = nodes.find(context.damaged_node);
    if (node == nodes.end() || node->second.power_state == NodePowerState::kFailed ||
        node->second.record.is_removed || node->second.record.off_state.is_lost) {
      co_return;
    }
    co_await context.clock.SleepFor(1s);
  }
}

}  // namespace spindown::fault_simulation
