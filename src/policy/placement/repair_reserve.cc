#include "policy/placement/repair_reserve.h"

#include <algorithm>

#include "metadata/copy_rule.h"

namespace spindown {

uint64_t ComputeRepairReserve(const PolicyConfig& config, const ClusterObservation& cluster) {
  constexpr size_t kMinNodeCount = 8;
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
  return config.reserves_repair_space && node_count >= kMinNodeCount ? max_capacity : 0;
}

}  // namespace spindown
