#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/identifiers.h"
#include "base/result.h"

namespace spindown {

// A set of nodes that can be lost together. Values are comparable only within one state of one
// FailureDomainMap, and are never stored or sent.
enum class FailureDomain : uint64_t {};

// The one definition of the failure domain of a node. Nodes with the same rack label share a
// domain, and each node without a label is a domain. If all nodes that are not removed have the
// same label, each node is a domain.
class FailureDomainMap {
 public:
  // Adds or updates a node. Returns true if that changed anything.
  bool SetNode(NodeId id, std::string_view rack, bool is_removed);
  // Takes a NodeRecord or a NodeView.
  template <typename Node>
  bool SetNode(const Node& node) {
    return SetNode(node.id, node.rack, node.is_removed);
  }

  // A node that was never set counts as one without a label.
  FailureDomain GetDomain(NodeId id) const {
    return IsInRack(id) ? FailureDomain{uint64_t{nodes_[id].rack_index} << 32} : FailureDomain{id};
  }
  // True if the domain of the node is a labelled rack rather than the node itself.
  bool IsInRack(NodeId id) const {
    return has_racks_ && id < nodes_.size() && nodes_[id].rack_index != 0;
  }
  // False if every domain is a single node.
  bool has_racks() const { return has_racks_; }

  bool AreSeparate(NodeId first, NodeId second) const {
    return GetDomain(first) != GetDomain(second);
  }
  // True if two NodeRecords, or views of them, may be the members of a log pair.
  template <typename Node>
  bool CanFormLogPair(const Node& first, const Node& second) const {
    return AreSeparate(first.id, second.id) ||
           (first.id != second.id && first.allows_same_rack_logs && second.allows_same_rack_logs);
  }
  // True if the loss of any one domain leaves one of `elements`. `get_node` maps an element to its
  // NodeId, as in SpansTwoDomains(disks, &DiskId::node).
  template <typename Range, typename Projection = std::identity>
  bool SpansTwoDomains(const Range& elements, Projection get_node = {}) const {
    std::optional<NodeId> first;
    for (const auto& element : elements) {
      const NodeId node = std::invoke(get_node, element);
      if (first && AreSeparate(*first, node)) return true;
      first = node;
    }
    return false;
  }

 private:
  struct NodeEntry {
    uint32_t rack_index = 0;  // 0 without a label.
    bool is_counted = false;  // It was set, and is not removed.
    bool operator==(const NodeEntry&) const = default;
  };

  std::vector<NodeEntry> nodes_;  // Indexed by node ID.
  std::map<std::string, uint32_t, std::less<>> rack_indexes_ = {{"", 0}};
  std::map<uint32_t, uint32_t> node_counts_;  // By rack index. Omits the counts of 0.
  bool has_racks_ = false;
};

// Returns the labels "r1", "r2", ... of `node_count` nodes that fill `rack_count` equal racks in
// node order. Empty if `rack_count` is 0. Fails if a rack would have no node.
Result<std::vector<std::string>> MakeEqualRackLabels(uint32_t node_count, uint32_t rack_count);

}  // namespace spindown
