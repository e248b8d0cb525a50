#include "metadata/journal/journaled_store.h"

#include "metadata/schema.h"

namespace spindown {

JournaledStore::JournaledStore(MetadataStore& store, MetadataJournal journal)
    : store_(store), journal_(std::move(journal)) {}

Task<Result<>> JournaledStore::Run() {
  while (true) {
    while (pending_changes_.values().empty()) co_await changes_added_.Wait();
    const Promise<bool> append = std::exchange(pending_append_, {});
    const Result<> appended = co_await journal_.Append(std::exchange(pending_changes_, {}));
    if (!appended) co_return appended;
    append.SetValue(true);
  }
}

Task<Result<>> JournaledStore::LoadGeneration() {
  if (generation_) co_return Result<>();
  const Result<uint64_t> generation = co_await GetRestoreGeneration(store_);
  if (!generation) co_return ForwardError(generation);
  generation_ = *generation;
  co_return Result<>();
}

Task<> JournaledStore::WaitUntilJournaled(MetadataSnapshot changes) {
  bool has_new_value = false;
  for (const auto& [key, value] : changes.values()) {
    has_new_value |= !journal_.snapshot().Covers(key, value);
  }
  if (!has_new_value) co_return;
  pending_changes_.Merge(changes);
  changes_added_.NotifyAll();
  co_await pending_append_.GetFuture();
}

Task<> JournaledStore::JournalEntry(const KeyValue& entry) {
  MetadataSnapshot changes;
  changes.Merge(entry.key, {*generation_, entry.revision, entry.value});
  return WaitUntilJournaled(std::move(changes));
}

Task<Result<KeyValue>> JournaledStore::Get(std::string key) {
  if (const Result<> loaded = co_await LoadGeneration(); !loaded) co_return ForwardError(loaded);
  Result<KeyValue> entry = co_await store_.Get(std::move(key));
  if (entry && entry->revision != 0) co_await JournalEntry(*entry);
  co_return entry;
}

Task<Result<KeyValue>> JournaledStore::GetConfirmed(std::string key) {
  if (const Result<> loaded = co_await LoadGeneration(); !loaded) co_return ForwardError(loaded);
  Result<KeyValue> entry = co_await store_.GetConfirmed(key);
  // A node frees the data of a volume whose EpochRecord is missing, and a restore omits the volume.
  if (entry && (entry->revision != 0 || key.starts_with(EpochRecord::kKeyPrefix))) {
    co_await JournalEntry(*entry);
  }
  co_return entry;
}

Task<Result<std::vector<KeyValue>>> JournaledStore::List(std::string prefix) {
  return store_.List(std::move(prefix));
}

Task<Result<Revision>> JournaledStore::Commit(Transaction transaction) {
  if (const Result<> loaded = co_await LoadGeneration(); !loaded) co_return ForwardError(loaded);
  const Result<Revision> revision = co_await store_.Commit(transaction);
  if (!revision) co_return revision;
  MetadataSnapshot changes;
  for (const auto& [key, value] : transaction.puts) {
    changes.Merge(key, {*generation_, *revision, value});
  }
  co_await WaitUntilJournaled(std::move(changes));
  co_return revision;
}

}  // namespace spindown
