#include "manager/state/cluster_view.h"

#include <algorithm>
#include <tuple>

namespace spindown::manager {
namespace {

uint64_t SumLogCapacity(const NodeView& node) {
  return node.is_removed ? 0 : node.log_capacity * node.disks.size();
}

}  // namespace

std::vector<DiskId> ClusterView::UpdateNodes(std::span<const NodeView> nodes) {
  std::vector<DiskId> changed_disks;
  bool have_racks_changed = false;
  for (const NodeView& node : nodes) {
    if (node.log_capacity > 0) min_log_capacity_ = std::min(min_log_capacity_, node.log_capacity);
    if (node.id >= nodes_.size()) nodes_.resize(node.id + 1);
    have_racks_changed |= nodes_[node.id].allows_same_rack_logs != node.allows_same_rack_logs;
    const bool had_racks = domains_.has_racks();
    have_racks_changed |= domains_.SetNode(node) && (had_racks || domains_.has_racks());
    total_log_capacity_ += SumLogCapacity(node) - SumLogCapacity(nodes_[node.id]);
    if (nodes_[node.id].id == 0) ++node_count_;
    nodes_[node.id] = node;
    for (auto entry = disks_.lower_bound({node.id, 0});
         entry != disks_.end() && entry->first.node == node.id; ++entry) {
      if (ApplyView(node, entry->second)) changed_disks.push_back(entry->first);
    }
  }
  if (have_racks_changed) {
    changed_disks.clear();
    for (const auto& [id, disk] : disks_) changed_disks.push_back(id);
  }
  return changed_disks;
}

std::vector<DiskId> ClusterView::SetUnreachableNodes(std::span<const NodeId> nodes) {
  std::vector<DiskId> changed_disks;
  if (std::ranges::equal(nodes, unreachable_nodes_)) return changed_disks;
  unreachable_nodes_ = {nodes.begin(), nodes.end()};
  for (auto& [id, disk] : disks_) {
    if (id.node < nodes_.size() && ApplyView(nodes_[id.node], disk)) changed_disks.push_back(id);
  }
  return changed_disks;
}

std::string_view ClusterView::GetRack(NodeId node) const {
  return node < nodes_.size() ? nodes_[node].rack : std::string_view();
}

bool ClusterView::CanFormLogPair(NodeId first, NodeId second) const {
  if (!domains_.IsInRack(first) || !domains_.IsInRack(second)) return first != second;
  return domains_.CanFormLogPair(nodes_[first], nodes_[second]);
}

DiskStatus& ClusterView::GetDisk(DiskId id) {
  const auto [entry, is_new] = disks_.try_emplace(id, DiskStatus{.id = id});
  if (is_new && id.node < nodes_.size()) ApplyView(nodes_[id.node], entry->second);
  return entry->second;
}

std::vector<DiskId> ClusterView::ListDisks() const {
  std::vector<DiskId> disks;
  for (const NodeView& node : nodes_) {
    for (uint32_t index = 0; index < node.disks.size(); ++index) disks.push_back({node.id, index});
  }
  return disks;
}

bool ClusterView::ApplyView(const NodeView& node, DiskStatus& disk) {
  if (disk.id.index >= node.disks.size()) return false;
  const DiskView& view = node.disks[disk.id.index];
  const PeerId peer = runtime_.network.ResolvePeer(node.address);
  const bool is_removed = node.is_removed || view.is_destroyed;
  const bool is_running =
      node.power_state == NodePowerState::kOn || node.power_state == NodePowerState::kDraining;
  const NodePowerState power_state = is_running && unreachable_nodes_.contains(node.id)
                                         ? NodePowerState::kFailed
                                         : node.power_state;
  auto fields = std::tie(disk.view, disk.power_state, disk.is_removed, disk.boot_id,
                         disk.unplanned_boot_id, disk.peer);
  const auto new_fields =
      std::tie(view, power_state, is_removed, node.boot_id, node.unplanned_boot_id, peer);
  if (fields == new_fields) return false;

  if (disk.boot_id != node.boot_id) disk.slow_until = disk.unreachable_until = {};
  if (!disk.IsSpinning()) disk.spinning_since = runtime_.clock.GetTime();
  if (disk.view.reclaim_mode != view.reclaim_mode) {
    disk.reclaim_mode_since = runtime_.model_clock.GetTime();
  }
  fields = new_fields;
  return true;
}

}  // namespace spindown::manager
