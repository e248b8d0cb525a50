#pragma once

#include <map>

#include "metadata/records.h"
#include "metadata/schema.h"

namespace spindown::manager {

// The NodeRecords that the managers of one node have read. An entry can be outdated, so a
// transaction that relies on it must compare its revision, and whoever finds it unusable erases it.
class NodeRecordCache {
 public:
  explicit NodeRecordCache(MetadataStore& metadata) : metadata_(metadata) {}

  // Fails like GetRecord.
  Task<Result<Stored<NodeRecord>>> GetNode(NodeId node) {
    if (const auto cached = records_.find(node); cached != records_.end()) co_return cached->second;
    Result<Stored<NodeRecord>> stored = co_await GetRecord<NodeRecord>(metadata_, node);
    if (stored && stored->revision > records_[node].revision) records_[node] = *stored;
    co_return stored;
  }
  void EraseNode(NodeId node) { records_.erase(node); }

 private:
  MetadataStore& metadata_;
  std::map<NodeId, Stored<NodeRecord>> records_;
};

}  // namespace spindown::manager
