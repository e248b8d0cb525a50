#include "simulator/final_repair.h"

#include <algorithm>
#include <utility>

#include "controller/volumes/volume_status.h"
#include "simulator/final_reclaim.h"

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
      if (cluster.GetDiskState({id, index}) == DiskState::kFailed || node.IsDiskRetired(index) ||
          IsLogDevice(node.record(), index)) {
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
    const uint32_t replica_count = volume.record->replica_count;
    for (size_t index = 0; index < volume.state.runs.size(); ++index) {
      if (CountCopies(volume.state.runs[index].homes, is_intact) >= replica_count) continue;
      const RunPlacement& run = volume.record->runs[index];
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

// The largest home that fits outside `rack`: in free space, or after the eviction into `rack` of a
// home whose run then still spans two racks.
uint64_t FindMaxSeparableSize(const ClusterState& cluster, FailureDomain rack) {
  const auto is_outside = [&](NodeId node) { return cluster.domains().GetDomain(node) != rack; };
  uint64_t inside_size = 0;
  uint64_t outside_size = 0;
  for (const auto [node, free_size] : FindFreeSizes(cluster)) {
    uint64_t& size = is_outside(node) ? outside_size : inside_size;
    size = std::max(size, free_size);
  }
  const auto is_usable_outside = [&](DiskId disk) {
    return is_outside(disk.node) && IsIntact(cluster, {.disk = disk});
  };
  for (const auto& [id, volume] : cluster.observation().volumes) {
    for (const RunPlacement& run : volume.record->runs) {
      if (run.range.length <= inside_size &&
          std::ranges::count_if(run.disks, is_usable_outside) >= 2) {
        outside_size = std::max(outside_size, run.range.length);
      }
    }
  }
  return outside_size;
}

// Adds the inseparable runs to `outcome`, and returns the number of the other runs in one rack.
size_t ClassifySingleRackRuns(const ClusterState& cluster, RepairOutcome& outcome) {
  const FailureDomainMap& domains = cluster.domains();
  std::map<FailureDomain, uint64_t> separable_sizes;
  size_t separable_count = 0;
  for (const auto& [id, volume] : cluster.observation().volumes) {
    for (size_t index = 0; index < volume.state.runs.size(); ++index) {
      std::vector<NodeId> nodes;
      for (const HomeRecord& home : volume.state.runs[index].homes) {
        if (IsIntact(cluster, home)) nodes.push_back(home.disk.node);
      }
      if (nodes.size() < 2 || domains.SpansTwoDomains(nodes)) continue;
      const FailureDomain rack = domains.GetDomain(nodes.front());
      if (!separable_sizes.contains(rack)) {
        separable_sizes[rack] = FindMaxSeparableSize(cluster, rack);
      }
      const RunPlacement& run = volume.record->runs[index];
      const bool is_moving = std::ranges::any_of(run.disks, [&](DiskId disk) {
        return domains.GetDomain(disk.node) != rack && IsIntact(cluster, {.disk = disk});
      });
      if (is_moving || run.range.length <= separable_sizes[rack]) {
        ++separable_count;
      } else {
        outcome.inseparable_runs[id].push_back(run.range);
      }
    }
  }
  return separable_count;
}

}  // namespace

Task<RepairOutcome> WaitForRepairs(SimulatedCluster& cluster) {
  Clock& clock = cluster.world().clock();
  std::pair lowest_backlog(SIZE_MAX, UINT64_MAX);
  for (TimePoint deadline;; co_await clock.SleepFor(kPollInterval)) {
    const ClusterState& state = (co_await cluster.WaitForLeader())->cluster();
    RepairOutcome outcome;
    const size_t repairable_count =
        ClassifyDegradedRuns(state, outcome) + ClassifySingleRackRuns(state, outcome);
    const std::pair backlog(repairable_count, SumRemainingCopyBytes(state.observation()));
    if (backlog < lowest_backlog) {
      lowest_backlog = backlog;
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
