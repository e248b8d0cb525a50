#include "gateway/epoch_cache.h"

#include "metadata/records.h"

namespace spindown {

Task<Result<>> EpochCache::RefreshPages(MetadataStore& metadata, std::set<uint32_t> page_ids) {
  std::erase_if(pages_, [&](const auto& entry) { return !page_ids.contains(entry.first); });
  const auto changes = co_await GetRecordOrDefault<EpochChangeRecord>(metadata, std::string());
  if (!changes) co_return ForwardError(changes);
  const auto get_version = [&](uint32_t page_id) {
    return std::pair(changes->record.term, changes->record.GetWriteCount(page_id));
  };
  std::erase_if(page_ids, [&](uint32_t page_id) {
    return pages_.contains(page_id) && pages_.at(page_id).version == get_version(page_id);
  });
  while (!page_ids.empty()) {
    std::vector<uint32_t> batch;
    std::vector<std::string> keys;
    while (!page_ids.empty() && batch.size() < Transaction::kMaxOperationCount) {
      batch.push_back(page_ids.extract(page_ids.begin()).value());
      keys.push_back(MakeKey<EpochPageRecord>(batch.back()));
    }
    const auto entries = co_await metadata.GetBatch(std::move(keys));
    if (!entries) co_return ForwardError(entries);
    for (size_t index = 0; index < batch.size(); ++index) {
      const auto page = DecodeRecord<EpochPageRecord>((*entries)[index]);
      pages_[batch[index]] = {get_version(batch[index]),
                              page ? page->record.epochs : std::vector<Epoch>()};
    }
  }
  co_return {};
}

Epoch EpochCache::GetEpoch(VolumeId volume) const {
  const auto page = pages_.find(volume / EpochPageRecord::kVolumeCount);
  const size_t index = volume % EpochPageRecord::kVolumeCount;
  return page != pages_.end() && index < page->second.epochs.size() ? page->second.epochs[index]
                                                                    : 0;
}

}  // namespace spindown
