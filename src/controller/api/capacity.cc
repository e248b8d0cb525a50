#include "controller/api/capacity.h"

namespace spindown {
namespace {

bool IsInService(const NodeEntry& node, uint32_t disk_index) {
  return !node.record().is_removed && !node.record().is_evacuating &&
         node.power_state() != NodePowerState::kFailed && !node.IsDiskRetired(disk_index) &&
         node.observation.disks[disk_index].state != DiskState::kFailed;
}

}  // namespace

ClusterCapacity SumCapacity(const ClusterState& cluster) {
  ClusterCapacity capacity;
  for (const auto& [id, node] : cluster.nodes()) {
    capacity.placed_bytes += node.SumOccupancy().placed_bytes;
    for (uint32_t index = 0; index < node.record().disk_count; ++index) {
      if (!node.record().is_removed) {
        capacity.unlisted_bytes += node.observation.GetUnlistedBytes(index);
      }
      if (IsInService(node, index)) capacity.total_bytes += node.record().home_capacity;
    }
  }
  capacity.placed_bytes += capacity.unlisted_bytes;
  return capacity;
}

}  // namespace spindown
