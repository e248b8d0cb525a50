#include "manager/cluster_view.h"

#include <algorithm>

namespace spindown::manager {

void ClusterView::UpdateNodes(std::span<const NodeView> nodes) {
  for (const NodeView& node : nodes) {
    if (node.log_capacity > 0) min_log_capacity_ = std::min(min_log_capacity_, node.log_capacity);
    const PeerId peer = runtime_.network.ResolvePeer(node.address);
    for (uint32_t index = 0; index < node.disks.size(); ++index) {
      DiskStatus& disk = GetDisk({node.id, index});
      if (disk.boot_id != node.boot_id) disk.slow_until = disk.unreachable_until = {};
      if (!disk.IsSpinning()) disk.spinning_since = runtime_.clock.GetTime();
      if (disk.view.reclaim_mode != node.disks[index].reclaim_mode) {
        disk.reclaim_mode_since = runtime_.model_clock.GetTime();
      }
      disk.view = node.disks[index];
      disk.power_state = node.power_state;
      disk.is_removed = node.is_removed;
      disk.boot_id = node.boot_id;
      disk.unplanned_boot_id = node.unplanned_boot_id;
      disk.peer = peer;
    }
  }
}

DiskStatus& ClusterView::GetDisk(DiskId id) {
  return disks_.try_emplace(id, DiskStatus{.id = id}).first->second;
}

}  // namespace spindown::manager
