#include "simulator/final_repair.h"

#include <algorithm>
#include <utility>

#include "controller/volumes/volume_status.h"

namespace spindown {
namespace {

constexpr Duration kProgressTimeout = 30min;
constexpr Duration kPollInterval = 10s;

bool IsNodeLost(const NodeEntry& node) {
  return node.record().is_removed || node.record().off_state.is_lost ||
         node.power_state() == NodePowerState::kFailed;
}

// The largest free space on one usable disk of each node. The placement policy is not consulted, so
// a repair that it fails to plan is not excused.
std::map<NodeId, uint64_t> FindFreeSizes(const ClusterState& cluster) {
  std::map<NodeId, uint64_t> free_sizes;
  for (const auto& [id, node] : cluster.nodes()) {
    if (IsNodeLost(node) || node.record().is_evacuating) continue;
    const uint64_t capacity = node.record().home_capacity;
    for (uint32_t index = 0; index < node.record().disk_count; ++index) {
      if (cluster.GetDiskState({id, index}) == DiskState::kFailed || node.IsDiskRetired(index)) {
        continue;
      }
      const uint64_t free_size =
          capacity - std::min(capacity, node.occupancy[index].placed_bytes +
                                            node.observation.GetUnlistedBytes(index));
      free_sizes[id] = std::max(free_sizes[id], free_size);
    }
  }
  return free_sizes;
}

// Adds the unplaceable runs to `outcome`, and returns the number of the other degraded runs.
size_t ClassifyDegradedRuns(const ClusterState& cluster, RepairOutcome& outcome) {
  const std::map<NodeId, uint64_t> free_sizes = FindFreeSizes(cluster);
  const auto is_intact = [&](const HomeRecord& home) { return IsIntact(cluster, home); };
  const auto is_usable = [&](DiskId disk) { return is_intact({.disk = disk}); };
  size_t repairable_count = 0;
  for (const auto& [id, volume] : cluster.observation().volumes) {
    const uint32_t replica_count = volume.record.replica_count;
    for (size_t index = 0; index < volume.state.runs.size(); ++index) {
      if (CountCopies(volume.state.runs[index].homes, is_intact) >= replica_count) continue;
      const RunPlacement& run = volume.record.runs[index];
      const auto has_space = [&](const auto& entry) {
        return entry.second >= run.range.length &&
               std::ranges::count(run.disks, entry.first, &DiskId::node) == 0;
      };
      if (std::cmp_equal(std::ranges::count_if(run.disks, is_usable), replica_count) ||
          std::ranges::any_of(free_sizes, has_space)) {
        ++repairable_count;
      } else {
        outcome.unplaceable_runs[id].push_back(run.range);
      }
    }
  }
  return repairable_count;
}

}  // namespace

Task<RepairOutcome> WaitForRepairs(SimulatedCluster& cluster) {
  Clock& clock = cluster.world().clock();
  size_t lowest_count = SIZE_MAX;
  for (TimePoint deadline;; co_await clock.SleepFor(kPollInterval)) {
    const ClusterState& state = (co_await cluster.WaitForLeader())->context().cluster;
    RepairOutcome outcome;
    const size_t repairable_count = ClassifyDegradedRuns(state, outcome);
    if (repairable_count < lowest_count) {
      lowest_count = repairable_count;
      deadline = clock.GetTime() + cluster.config().controller.repair_delay + kProgressTimeout;
    }
    if (repairable_count > 0 && clock.GetTime() < deadline) continue;
    for (const auto& [id, node] : state.nodes()) {
      if (IsNodeLost(node)) outcome.lost_nodes.push_back(id);
    }
    co_return outcome;
  }
}

}  // namespace spindown
