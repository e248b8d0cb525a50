#include "metadata/failure_domain.h"

namespace spindown {

bool FailureDomainMap::SetNode(NodeId id, std::string_view rack, bool is_removed) {
  auto rack_entry = rack_indexes_.find(rack);
  if (rack_entry == rack_indexes_.end()) {
    rack_entry = rack_indexes_.emplace(rack, rack_indexes_.size()).first;
  }
  if (id >= nodes_.size()) nodes_.resize(id + 1);
  const NodeEntry updated{rack_entry->second, !is_removed};
  NodeEntry& node = nodes_[id];
  if (node == updated) return false;
  if (node.is_counted && --node_counts_[node.rack_index] == 0) node_counts_.erase(node.rack_index);
  node = updated;
  if (node.is_counted) ++node_counts_[node.rack_index];
  has_racks_ = node_counts_.size() > 1;
  return true;
}

Result<std::vector<std::string>> MakeEqualRackLabels(uint32_t node_count, uint32_t rack_count) {
  if (rack_count > node_count) {
    return MakeError(ErrorCode::kInvalidArgument, "racks={} exceeds nodes={}", rack_count,
                     node_count);
  }
  std::vector<std::string> labels;
  for (uint64_t index = 0; rack_count > 0 && index < node_count; ++index) {
    labels.push_back("r" + std::to_string(1 + (index * rack_count / node_count)));
  }
  return labels;
}

}  // namespace spindown
