#include "metadata/metadata_store.h"

namespace spindown {

Task<Result<std::vector<KeyValue>>> MetadataStore::GetBatch(std::vector<std::string> keys) {
  std::vector<KeyValue> entries;
  for (std::string& key : keys) {
    Result<KeyValue> entry = co_await Get(std::move(key));
    if (!entry) co_return ForwardError(entry);
    entries.push_back(*std::move(entry));
  }
  co_return entries;
}

Task<Result<std::vector<KeyValue>>> MetadataStore::ListModified(std::string prefix,
                                                                Revision min_revision) {
  Result<std::vector<KeyValue>> entries = co_await List(std::move(prefix));
  if (entries) {
    std::erase_if(*entries, [&](const KeyValue& entry) { return entry.revision < min_revision; });
  }
  co_return entries;
}

Task<Result<uint64_t>> MetadataStore::CountKeys(std::string prefix) {
  const Result<std::vector<KeyValue>> entries = co_await List(std::move(prefix));
  if (!entries) co_return ForwardError(entries);
  co_return entries->size();
}

Task<Result<CommitOutcomes>> MetadataStore::CommitBatch(std::vector<Transaction> transactions) {
  CommitOutcomes outcomes;
  for (Transaction& transaction : transactions) {
    outcomes.push_back(co_await Commit(std::move(transaction)));
  }
  co_return outcomes;
}

}  // namespace spindown
