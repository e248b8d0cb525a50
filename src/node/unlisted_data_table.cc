#include "node/unlisted_data_table.h"

#include <algorithm>

namespace spindown {

Task<Result<>> UnlistedDataTable::Load() {
  if (!is_loaded_ || !stored_.record.entries.empty()) {
    auto stored = co_await GetRecordOrDefault<UnlistedDataRecord>(metadata_, node_);
    if (!stored) co_return ForwardError(stored);
    stored_ = *std::move(stored);
    is_loaded_ = true;
  }
  entries_.clear();
  for (const UnlistedData& data : stored_.record.entries) entries_[GetKey(data)] = data;
  co_return {};
}

Task<Result<>> UnlistedDataTable::Store(uint64_t scanned_generation,
                                        std::set<uint32_t> unsearched_disks) {
  Stored<UnlistedDataRecord> updated{
      {.id = node_,
       .scanned_generation = std::max(scanned_generation, stored_.record.scanned_generation),
       .unsearched_disks = stored_.record.unsearched_disks},
      stored_.revision};
  if (scanned_generation != 0) {
    updated.record.unsearched_disks.assign(unsearched_disks.begin(), unsearched_disks.end());
  }
  for (const auto& [key, data] : entries_) updated.record.entries.push_back(data);
  if (updated.record.entries == stored_.record.entries &&
      updated.record.unsearched_disks == stored_.record.unsearched_disks &&
      scanned_generation <= stored_.record.scanned_generation) {
    co_return {};
  }
  const Result<Revision> revision = co_await SwapRecord(metadata_, node_, updated);
  is_loaded_ = revision.has_value();
  if (!revision) co_return ForwardError(revision);
  stored_ = {std::move(updated.record), *revision};
  co_return {};
}

std::set<VolumeId> UnlistedDataTable::ListVolumes() const {
  std::set<VolumeId> volumes;
  for (const auto& [key, data] : entries_) volumes.insert(data.key.volume);
  return volumes;
}

UnlistedData UnlistedDataTable::Add(const UnlistedData& data) {
  if (!Contains(data) && entries_.size() >= UnlistedDataRecord::kMaxEntryCount) return data;
  const UnlistedData& entry = entries_.emplace(GetKey(data), data).first->second;
  if (entry.is_discarded) erased_keys_.insert(GetKey(data));
  return entry;
}

void UnlistedDataTable::RemoveIf(uint32_t disk_index, VolumeId volume,
                                 const std::function<bool(const UnlistedData&)>& should_remove) {
  auto entry = entries_.lower_bound({disk_index, {volume}});
  const auto end = entries_.upper_bound({disk_index, {volume, UINT32_MAX, UINT32_MAX}});
  while (entry != end) {
    const bool is_removed = !erased_keys_.contains(entry->first) && should_remove(entry->second);
    entry = is_removed ? entries_.erase(entry) : std::next(entry);
  }
}

}  // namespace spindown
