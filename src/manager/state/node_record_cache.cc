#include "manager/state/node_record_cache.h"

#include <algorithm>

namespace spindown::manager {

Task<Result<std::vector<Stored<NodeRecord>>>> NodeRecordCache::GetNodes(std::vector<NodeId> nodes) {
  std::vector<Stored<NodeRecord>> records(nodes.size());
  std::vector<size_t> missing_indexes;
  std::vector<std::string> keys;
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (const auto cached = records_.find(nodes[index]); cached != records_.end()) {
      records[index] = cached->second;
    } else {
      missing_indexes.push_back(index);
      keys.push_back(MakeKey<NodeRecord>(nodes[index]));
    }
  }
  if (keys.empty()) co_return records;
  const Result<std::vector<KeyValue>> entries = co_await metadata_.GetBatch(std::move(keys));
  if (!entries) co_return ForwardError(entries);
  for (size_t entry_index = 0; const size_t index : missing_indexes) {
    Result<Stored<NodeRecord>> stored = DecodeRecord<NodeRecord>((*entries)[entry_index++]);
    if (!stored) co_return ForwardError(stored);
    if (stored->revision > records_[nodes[index]].revision) records_[nodes[index]] = *stored;
    records[index] = *std::move(stored);
  }
  co_return records;
}

void NodeRecordCache::ApplyView(const NodeView& view) {
  const auto cached = records_.find(view.id);
  if (cached == records_.end()) return;
  const NodeRecord& record = cached->second.record;
  if (view.boot_id != record.boot_id || view.power_state != record.power_state || view.is_removed ||
      view.rack != record.rack || view.allows_same_rack_logs != record.allows_same_rack_logs ||
      std::ranges::any_of(view.disks, &DiskView::is_drain_urgent)) {
    records_.erase(cached);
  }
}

}  // namespace spindown::manager
