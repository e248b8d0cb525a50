#pragma once

#include <span>
#include <string>
#include <vector>

#include "metadata/batch_queue.h"
#include "metadata/metadata_store.h"

namespace spindown {

enum class BatchedOperations : uint8_t {
  kAll,
  // Each transaction keeps its own revision, and waits for no other one.
  kOnlyReads,
};

// Merges the concurrent operations of one process into few requests to another store, so that the
// request rate of a process does not grow with its volume count.
//
// Each operation has the result that it could have had alone. The transactions of one request
// modify no key that another of them compares or modifies. Each succeeds or conflicts by its own
// comparisons, and those that succeed share one revision. A transport error leaves the outcome of
// each of them unknown.
class BatchingStore final : public MetadataStore {
 public:
  // `store` and `runtime` must outlive this object.
  BatchingStore(MetadataStore& store, Runtime& runtime,
                BatchedOperations operations = BatchedOperations::kAll);

  Task<Result<KeyValue>> Get(std::string key) override;
  Task<Result<KeyValue>> GetConfirmed(std::string key) override;
  Task<Result<std::vector<KeyValue>>> GetBatch(std::vector<std::string> keys) override;
  Task<Result<std::vector<KeyValue>>> List(std::string prefix) override;
  Task<Result<std::vector<KeyValue>>> ListModified(std::string prefix,
                                                   Revision min_revision) override;
  Task<Result<uint64_t>> CountKeys(std::string prefix) override {
    return store_.CountKeys(std::move(prefix));
  }
  Task<Result<Revision>> Commit(Transaction transaction) override;
  bool ClearRevisionDecrease() override { return store_.ClearRevisionDecrease(); }

 private:
  using ReadQueue = BatchQueue<std::vector<std::string>, std::vector<KeyValue>>;
  using ConfirmationQueue = BatchQueue<std::string, KeyValue>;
  using CommitQueue = BatchQueue<Transaction, Revision>;

  static ReadQueue::Batch TakeReads(ReadQueue::Operations& operations);
  static ConfirmationQueue::Batch TakeConfirmations(ConfirmationQueue::Operations& operations);
  static CommitQueue::Batch TakeCommits(CommitQueue::Operations& operations);
  Task<Result<>> SendReads(std::span<const ReadQueue::Operation> batch);
  Task<Result<>> SendConfirmations(const ConfirmationQueue::Batch& batch);
  Task<Result<>> SendCommits(const CommitQueue::Batch& batch);

  MetadataStore& store_;
  BatchedOperations operations_;
  ReadQueue reads_;
  ConfirmationQueue confirmations_;
  CommitQueue commits_;
};

}  // namespace spindown
