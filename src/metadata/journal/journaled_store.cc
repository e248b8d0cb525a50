#include "metadata/journal/journaled_store.h"

#include "metadata/cluster_record.h"
#include "metadata/journal/boot_intent.h"
#include "metadata/journal/rollback_check.h"
#include "metadata/retention_records.h"
#include "metadata/schema.h"

namespace spindown {
namespace {

// Bounds the values of deleted volumes that a compaction keeps.
constexpr uint64_t kDeletionRefreshSize = 256 * kKiB;

std::unexpected<Error> MakeRollbackError() {
  return MakeError(ErrorCode::kUnavailable, "etcd lacks a revision that the metadata journal has");
}

bool IsRegistrationKey(std::string_view key) {
  return key == MakeKey<ClusterRecord>("") || key.starts_with(NodeRecord::kKeyPrefix) ||
         key.starts_with(DiskGenerationRecord::kKeyPrefix);
}

}  // namespace

JournaledStore::JournaledStore(MetadataStore& store, MetadataJournal journal)
    : store_(store), journal_(std::move(journal)) {}

Task<Result<>> JournaledStore::Run() {
  TaskScope refresh;
  uint64_t added_size = kDeletionRefreshSize;  // Of the values of new keys since the last refresh.
  while (true) {
    while (pending_changes_.values().empty()) co_await changes_added_.Wait();
    for (const auto& [key, value] : pending_changes_.values()) {
      if (!snapshot().values().contains(key)) added_size += key.size() + value.value.size();
    }
    if (added_size >= kDeletionRefreshSize && refresh.empty()) {
      added_size = 0;
      refresh.Spawn(RefreshDeletedVolumes());
    }
    const Promise<bool> append = std::exchange(pending_append_, {});
    const Result<> appended = co_await journal_.Append(std::exchange(pending_changes_, {}));
    if (!appended) co_return appended;
    append.SetValue(true);
  }
}

Task<Result<>> JournaledStore::LoadGeneration() {
  if (rollback_evidence_.is_set()) co_return MakeRollbackError();
  if (generation_) co_return Result<>();
  const Result<uint64_t> generation = co_await GetRestoreGeneration(store_);
  if (!generation) co_return ForwardError(generation);
  generation_ = *generation;
  co_return Result<>();
}

// A node that only managed a volume has no other reason to read the record of its deletion.
Task<> JournaledStore::RefreshDeletedVolumes() {
  std::ignore = co_await Get(MakeKey<DeletedVolumesRecord>(""));
}

bool JournaledStore::AddToJournal(const MetadataSnapshot& changes) {
  bool has_new_value = false;
  for (const auto& [key, value] : changes.values()) {
    if (value.generation != generation_ || snapshot().Covers(key, value)) continue;
    pending_changes_.Merge(key, value);
    has_new_value = true;
    has_added_checkpoint_ |= key == CheckpointRecord::kKeyPrefix;
  }
  if (has_new_value) changes_added_.NotifyAll();
  return has_new_value;
}

Task<> JournaledStore::WaitUntilJournaled(MetadataSnapshot changes) {
  if (AddToJournal(changes)) co_await pending_append_.GetFuture();
}

Task<> JournaledStore::JournalEntry(const KeyValue& entry) {
  // A restore can be from outdated journals until the leader sends a position. With the new
  // generation, its values would supersede the current ones in the next restore.
  const bool is_restore_unconfirmed = *generation_ != 0 && !has_added_checkpoint_ &&
                                      GetJournaledRevision(MakeKey<CheckpointRecord>("")) == 0;
  if (is_restore_unconfirmed && !IsRegistrationKey(entry.key)) return WaitUntilJournaled({});
  MetadataSnapshot changes;
  changes.Merge(entry.key, {*generation_, entry.revision, entry.value});
  if (read_observer_ && !snapshot().Covers(entry.key, changes.values().at(entry.key))) {
    read_observer_(changes);
  }
  return WaitUntilJournaled(std::move(changes));
}

Task<> JournaledStore::JournalBootIntent(const Transaction& transaction) {
  MetadataSnapshot changes;
  for (const auto& [key, value] : transaction.puts) {
    if (!key.starts_with(NodeRecord::kKeyPrefix)) continue;
    const NodeRecord node = DecodeRecord<NodeRecord>({key, value, 1}).value().record;
    changes.Merge(MakeKey<BootIntentRecord>(node.id),
                  {*generation_, static_cast<Revision>(node.boot_id),
                   EncodeRecord(BootIntentRecord{node.boot_id})});
  }
  return WaitUntilJournaled(std::move(changes));
}

Revision JournaledStore::GetJournaledRevision(const std::string& key) const {
  return std::max(snapshot().GetRevision(key, *generation_),
                  pending_changes_.GetRevision(key, *generation_));
}

Task<Result<KeyValue>> JournaledStore::ReadEntry(std::string key, bool is_confirmed) {
  if (const Result<> loaded = co_await LoadGeneration(); !loaded) co_return ForwardError(loaded);
  // Other nodes can add a newer value during the read.
  const Revision journaled_revision = GetJournaledRevision(key);
  Task<Result<KeyValue>> read = is_confirmed ? store_.GetConfirmed(key) : store_.Get(key);
  Result<KeyValue> entry = co_await read;
  if (!entry) co_return entry;
  if (entry->revision < journaled_revision) {
    const auto evidence = co_await FindLostRevision(store_, *entry, journaled_revision);
    if (!evidence) co_return ForwardError(evidence);
    if (!evidence->empty() && !is_confirmed) co_return co_await GetConfirmed(std::move(key));
    if (!evidence->empty()) rollback_evidence_.SetValue(*evidence);
  }
  if (rollback_evidence_.is_set()) co_return MakeRollbackError();
  if (entry->revision != 0) co_await JournalEntry(*entry);
  co_return entry;
}

Task<Result<std::vector<KeyValue>>> JournaledStore::GetBatch(std::vector<std::string> keys) {
  if (const Result<> loaded = co_await LoadGeneration(); !loaded) co_return ForwardError(loaded);
  std::vector<Revision> journaled_revisions;
  journaled_revisions.reserve(keys.size());
  for (const std::string& key : keys) journaled_revisions.push_back(GetJournaledRevision(key));
  Result<std::vector<KeyValue>> entries = co_await store_.GetBatch(keys);
  if (!entries) co_return entries;
  for (size_t index = 0; index < keys.size(); ++index) {
    // Get distinguishes a stale response from a rollback.
    if ((*entries)[index].revision < journaled_revisions[index]) {
      co_return co_await MetadataStore::GetBatch(std::move(keys));
    }
  }
  if (rollback_evidence_.is_set()) co_return MakeRollbackError();
  TaskScope appends;  // They share a sync.
  for (const KeyValue& entry : *entries) {
    if (entry.revision != 0) appends.Spawn(JournalEntry(entry));
  }
  co_await appends.Join();
  co_return entries;
}

Task<Result<KeyValue>> JournaledStore::Get(std::string key) {
  return ReadEntry(std::move(key), /*is_confirmed=*/false);
}

Task<Result<KeyValue>> JournaledStore::GetConfirmed(std::string key) {
  return ReadEntry(std::move(key), /*is_confirmed=*/true);
}

Task<Result<std::vector<KeyValue>>> JournaledStore::List(std::string prefix) {
  return store_.List(std::move(prefix));
}

Task<Result<Revision>> JournaledStore::Commit(Transaction transaction) {
  if (const Result<> loaded = co_await LoadGeneration(); !loaded) co_return ForwardError(loaded);
  co_await JournalBootIntent(transaction);
  const Result<Revision> revision = co_await store_.Commit(transaction);
  if (!revision) co_return revision;
  MetadataSnapshot changes;
  for (const auto& [key, value] : transaction.puts) {
    changes.Merge(key, {*generation_, *revision, value});
  }
  if (commit_observer_) commit_observer_(changes);
  co_await WaitUntilJournaled(std::move(changes));
  co_return revision;
}

}  // namespace spindown
