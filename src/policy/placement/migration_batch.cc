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
    if (model.decisions.migration.last_move_times[node.id]) {
      ++batch_size;
      // The server that it replaces stays powered during its boot.
      if (!node.is_running()) --replaceable_count;
    } else if (model.GetDemand(node) == NodeDemand::kReserve && !model.IsPermanent(node)) {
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
    if (model.IsPermanent(node) || model.decisions.migration.last_move_times[node.id]) continue;
    if (!node.is_usable || (!node.is_running() && node.GetBootCredit() < 1)) return false;
    added_nodes.insert(id);
  }
  if (!added_nodes.empty() && !HasRoomFor(model, std::ssize(added_nodes))) return false;
  for (const NodeId id : nodes) {
    if (!model.IsPermanent(model.nodes[id]))
      model.decisions.migration.last_move_times[id] = model.time;
  }
  return true;
}

MigrationBatch PlanMigrationBatch(const ClusterModel& model) {
  MigrationBatch result = {.last_move_times = model.decisions.migration.last_move_times};
  auto& times = result.last_move_times;
  if (std::ranges::none_of(times, [](const auto& time) { return time.has_value(); })) return result;
  for (const auto& [id, volume] : model.volumes) {
    for (const HomeGroup& group : volume.layout.groups) {
      if (group.copy_targets.empty()) continue;
      for (const DiskId disk : group.readable_disks) {
        if (times[disk.node]) times[disk.node] = model.time;
      }
    }
  }
  for (const NodeModel& node : model.nodes) {
    if (!model.cap && node.is_usable && model.IsWithin(times[node.id], kBatchHoldTime)) {
      result.demands.Raise(node.id, NodeDemand::kRepair);
    } else {
      times[node.id].reset();
    }
  }
  return result;
}

}  // namespace spindown
