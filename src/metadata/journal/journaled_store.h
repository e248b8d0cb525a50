#pragma once

#include <functional>
#include <optional>

#include "metadata/journal/metadata_journal.h"
#include "metadata/metadata_store.h"
#include "runtime/future.h"

namespace spindown {

// The metadata store as a node uses it. Get and Commit return only after their values are in the
// node's journal, so every value that the node has acted on survives the loss of the store. List
// and deletions are not journaled. After a restore, neither are reads other than those of the
// registration, until the journal has a CheckpointRecord.
class JournaledStore final : public MetadataStore {
 public:
  // `store` must outlive this object.
  JournaledStore(MetadataStore& store, MetadataJournal journal);

  // Writes the journal, and must run for as long as the store is used. Completes only if a write
  // fails. The pending operations then never complete, and the node must exit.
  Task<Result<>> Run();

  Task<Result<KeyValue>> Get(std::string key) override;
  Task<Result<KeyValue>> GetConfirmed(std::string key) override;
  Task<Result<std::vector<KeyValue>>> GetBatch(std::vector<std::string> keys) override;
  Task<Result<std::vector<KeyValue>>> List(std::string prefix) override;
  Task<Result<Revision>> Commit(Transaction transaction) override;

  // Completes, with RollbackRecord::evidence, once a read has returned an older value than the
  // journal has. That read and every later Get and Commit fail with kUnavailable.
  Future<std::string> GetRollbackEvidence() const { return rollback_evidence_.GetFuture(); }

  const MetadataSnapshot& snapshot() const { return journal_.snapshot(); }
  // Requires a successful Get or Commit.
  uint64_t generation() const { return generation_.value(); }
  // Journals committed values that the node has learned from another process, without waiting.
  // Returns false if the journal has them already.
  bool AddToJournal(const MetadataSnapshot& changes);
  // Like AddToJournal, but completes once `changes` are durable.
  Task<> WaitUntilJournaled(MetadataSnapshot changes);
  // Journals the current DeletedVolumesRecord, if the store is available.
  Task<> RefreshDeletedVolumes();
  // `observer` receives the values of each successful Commit, before snapshot() has them.
  void SetCommitObserver(std::function<void(const MetadataSnapshot&)> observer) {
    commit_observer_ = std::move(observer);
  }
  // `observer` receives each read value that is new to the journal, before snapshot() has it.
  void SetReadObserver(std::function<void(const MetadataSnapshot&)> observer) {
    read_observer_ = std::move(observer);
  }

 private:
  Task<Result<>> LoadGeneration();
  Revision GetJournaledRevision(const std::string& key) const;
  Task<Result<KeyValue>> ReadEntry(std::string key, bool is_confirmed);
  Task<> JournalEntry(const KeyValue& entry);
  Task<> JournalBootIntent(const Transaction& transaction);

  MetadataStore& store_;
  MetadataJournal journal_;
  std::optional<uint64_t> generation_;  // Constant; see HistoryGuard.
  MetadataSnapshot pending_changes_;    // At most one value for each key.
  bool has_added_checkpoint_ = false;   // Also true during its append.
  Promise<bool> pending_append_;
  Promise<std::string> rollback_evidence_;
  WaitQueue changes_added_;
  std::function<void(const MetadataSnapshot&)> commit_observer_;
  std::function<void(const MetadataSnapshot&)> read_observer_;
};

}  // namespace spindown
