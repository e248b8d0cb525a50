#include "policy/placement/repair_reserve.h"

#include <algorithm>

#include "metadata/copy_rule.h"

namespace spindown {

uint64_t ComputeRepairReserve(const PolicyConfig& config, const ClusterObservation& cluster) {
  // The reserve is at most an eighth of all space. It gathers on the servers that were filled last,
  // and neither the lost server nor the other home of a run can take its copy. The capacity of two
  // servers suffices in that case too.
  constexpr size_t kNodesPerReservedNode = 8;
  constexpr size_t kMaxReservedNodeCount = 2;
  size_t node_count = 0;
  uint64_t max_capacity = 0;
  for (const auto& [id, node] : cluster.nodes) {
    if (node.record.is_removed || node.record.is_evacuating) continue;
    uint64_t capacity = 0;
    for (uint32_t index = 0; index < node.record.disk_count; ++index) {
      if (!IsLogDevice(node.record, index)) capacity += node.record.home_capacity;
    }
    ++node_count;
    max_capacity = std::max(max_capacity, capacity);
  }
  if (!config.reserves_repair_space) return 0;
  return max_capacity * std::min(node_count / kNodesPerReservedNode, kMaxReservedNodeCount);
}

}  // namespace spindown
