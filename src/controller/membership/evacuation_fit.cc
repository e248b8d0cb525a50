#include "controller/membership/evacuation_fit.h"

#include <algorithm>

#include "base/result_macros.h"
#include "base/text.h"
#include "metadata/copy_rule.h"
#include "metadata/failure_domain.h"

namespace spindown {
namespace {

bool IsMarked(const ClusterObservation& cluster, DiskId disk) {
  return IsLeaving(cluster.nodes.at(disk.node).record, disk.index);
}

Result<> CheckNodeCount(const ClusterObservation& cluster) {
  const uint32_t node_count = std::ranges::count_if(cluster.nodes, [](const auto& entry) {
    const NodeRecord& node = entry.second.record;
    return !node.is_removed && !node.is_evacuating && node.retired_disks.size() < node.disk_count;
  });
  for (const auto& [id, volume] : cluster.volumes) {
    if (volume.record->replica_count <= node_count) continue;
    return MakeError(ErrorCode::kNoSpace,
                     "it would leave {} nodes for the {} replicas of volume {}", node_count,
                     volume.record->replica_count, volume.record->name);
  }
  return {};
}

// Applies the policy's batches of moves until none takes a home off a marked disk.
void MoveMarkedHomes(PowerPolicy& policy, ClusterObservation& cluster) {
  cluster.should_reclaim_all = true;  // Suppresses the moves that only balance load.
  std::vector<DiskId> retired_disks;
  for (const auto& [id, node] : cluster.nodes) {
    for (const uint32_t index : node.record.retired_disks) retired_disks.push_back({id, index});
    for (uint32_t index = 0; node.record.is_removed && index < node.record.disk_count; ++index) {
      retired_disks.push_back({id, index});
    }
  }
  for (bool has_moved = true; std::exchange(has_moved, false);) {
    for (const HomeMove& move : policy.PlanMoves(cluster, retired_disks)) {
      if (!move.source || !move.target || !IsMarked(cluster, *move.source) ||
          IsMarked(cluster, *move.target)) {
        continue;
      }
      VolumeObservation& volume = cluster.volumes.at(move.volume);
      if (!ApplyMove(volume.record.GetMutable(), move)) continue;
      ++volume.change_count;
      has_moved = true;
    }
  }
}

Result<> CheckPlacement(const ClusterObservation& cluster, const FailureDomainMap& domains,
                        const VolumeRecord& current, const VolumeRecord& planned) {
  for (size_t index = 0; index < planned.runs.size(); ++index) {
    const RunPlacement& run = planned.runs[index];
    for (const DiskId disk : run.disks) {
      const NodeRecord& node = cluster.nodes.at(disk.node).record;
      if (!IsLeaving(node, disk.index) || IsDestroyed(node, disk.index)) continue;
      return MakeError(ErrorCode::kNoSpace,
                       "no working disk in a separate {} has {} free for a home of volume {} on {}",
                       domains.has_racks() ? "rack" : "node", FormatSize(run.GetReservedSize()),
                       planned.name, FormatStorageUnit({disk.node, disk.index}));
    }
    if (domains.SpansTwoDomains(current.runs[index].disks, &DiskId::node) &&
        !domains.SpansTwoDomains(run.disks, &DiskId::node)) {
      return MakeError(ErrorCode::kNoSpace, "all homes of a run of volume {} would be in one rack",
                       planned.name);
    }
  }
  return {};
}

Result<> CheckFit(PowerPolicy& policy, const ClusterObservation& current,
                  const NodeRecord& marked_node) {
  ClusterObservation cluster = current;
  cluster.nodes.at(marked_node.id).record = marked_node;
  SPINDOWN_RETURN_IF_ERROR(CheckNodeCount(cluster));
  MoveMarkedHomes(policy, cluster);

  FailureDomainMap domains;
  for (const auto& [id, node] : current.nodes) domains.SetNode(node.record);
  for (const auto& [id, volume] : current.volumes) {
    SPINDOWN_RETURN_IF_ERROR(
        CheckPlacement(cluster, domains, volume.record, cluster.volumes.at(id).record));
  }
  return {};
}

std::map<std::string, uint64_t> SumSingleCopySizes(PowerPolicy& policy, ClusterObservation cluster,
                                                   const NodeRecord& marked_node,
                                                   StorageUnit unit) {
  cluster.nodes.at(marked_node.id).record = marked_node;
  MoveMarkedHomes(policy, cluster);

  const auto is_remaining = [&](DiskId disk) {
    return !IsDestroyed(cluster.nodes.at(disk.node).record, disk.index);
  };
  std::map<std::string, uint64_t> sizes;
  for (const auto& [id, volume] : cluster.volumes) {
    for (const RunPlacement& run : volume.record->runs) {
      if (std::ranges::count_if(run.disks, is_remaining) < 2 &&
          std::ranges::any_of(run.disks, [&](DiskId disk) { return unit.Contains(disk); })) {
        sizes[volume.record->name] += run.GetReservedSize();
      }
    }
  }
  return sizes;
}

}  // namespace

Future<Result<>> CheckEvacuationFits(Planner& planner, NodeRecord marked_node) {
  return planner.StartScratchJob(
      [node = std::move(marked_node)](PowerPolicy& policy, const ClusterObservation& cluster) {
        return CheckFit(policy, cluster, node);
      });
}

Future<std::map<std::string, uint64_t>> EstimateSingleCopySizes(Planner& planner,
                                                                NodeRecord marked_node,
                                                                StorageUnit unit) {
  return planner.StartScratchJob([node = std::move(marked_node), unit](
                                     PowerPolicy& policy, const ClusterObservation& cluster) {
    return SumSingleCopySizes(policy, cluster, node, unit);
  });
}

}  // namespace spindown
