#pragma once

#include <map>
#include <vector>

#include "metadata/records.h"
#include "metadata/schema.h"
#include "rpc/control_messages.h"

namespace spindown::manager {

// The NodeRecords that the managers of one node have read. An entry can be outdated, so a
// transaction that relies on it must compare its revision, and whoever finds it unusable erases it.
class NodeRecordCache {
 public:
  explicit NodeRecordCache(MetadataStore& metadata) : metadata_(metadata) {}

  // Returns the record of each of `nodes`, after at most one request. Fails like GetRecord.
  Task<Result<std::vector<Stored<NodeRecord>>>> GetNodes(std::vector<NodeId> nodes);
  // Erases the entry of the node unless `view` agrees with it. Most views change only disk states.
  void ApplyView(const NodeView& view);
  void EraseNode(NodeId node) { records_.erase(node); }

 private:
  MetadataStore& metadata_;
  std::map<NodeId, Stored<NodeRecord>> records_;
};

}  // namespace spindown::manager
