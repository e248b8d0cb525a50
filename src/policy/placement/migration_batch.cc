#include "policy/placement/migration_batch.h"

#include <algorithm>
#include <set>

namespace spindown {
namespace {

// Covers the opposite move of an exchange, which involves another server.
constexpr Duration kBatchHoldTime = 10min;
// An exchange of two runs needs the second home of each.
constexpr int64_t kMinBatchSize = 2;

bool HasRoomFor(const ClusterModel& model, int64_t added_count) {
  int64_t batch_size = 0;
  int64_t replaceable_count = 0;
  for (const NodeModel& node : model.nodes) {
    if (node.last_migration_time) {
      ++batch_size;
      // The server that it replaces stays powered during its boot.
      if (!node.is_running()) --replaceable_count;
    } else if (node.demand == NodeDemand::kReserve && !node.is_permanent) {
      ++replaceable_count;
    }
  }
  return batch_size == 0 || added_count <= std::max(replaceable_count, kMinBatchSize - batch_size);
}

}  // namespace

bool AddToMigrationBatch(ClusterModel& model, std::span<const NodeId> nodes) {
  std::set<NodeId> added_nodes;
  for (const NodeId id : nodes) {
    const NodeModel& node = model.nodes[id];
    if (node.is_permanent || node.last_migration_time) continue;
    if (!node.is_usable || (!node.is_running() && node.GetBootCredit() < 1)) return false;
    added_nodes.insert(id);
  }
  if (!added_nodes.empty() && !HasRoomFor(model, std::ssize(added_nodes))) return false;
  for (const NodeId id : nodes) {
    if (!model.nodes[id].is_permanent) model.nodes[id].last_migration_time = model.time;
  }
  return true;
}

void PlanMigrationBatch(ClusterModel& model) {
  const auto is_in_batch = [](const NodeModel& node) {
    return node.last_migration_time.has_value();
  };
  if (std::ranges::none_of(model.nodes, is_in_batch)) return;
  for (const auto& [id, volume] : model.volumes) {
    for (const HomeGroup& group : volume.layout.groups) {
      if (group.copy_targets.empty()) continue;
      for (const DiskId disk : group.readable_disks) {
        NodeModel& node = model.nodes[disk.node];
        if (is_in_batch(node)) node.last_migration_time = model.time;
      }
    }
  }
  for (NodeModel& node : model.nodes) {
    if (!model.cap && node.is_usable && model.IsWithin(node.last_migration_time, kBatchHoldTime)) {
      node.RaiseDemand(NodeDemand::kRepair);
    } else {
      node.last_migration_time.reset();
    }
  }
}

}  // namespace spindown
