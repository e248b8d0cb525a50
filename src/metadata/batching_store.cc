#include "metadata/batching_store.h"

#include <algorithm>
#include <map>
#include <set>

namespace spindown {
namespace {

// Of the keys and values of a batch of transactions. It is well below the request limit of etcd.
constexpr uint64_t kMaxBatchSize = 512 * kKiB;

// Removes and returns the operations, in order, for which `add_operation` returns true. It stops
// at `max_count` operations.
template <typename Operation, typename AddOperation>
std::vector<Operation> TakeOperations(std::deque<Operation>& operations, size_t max_count,
                                      AddOperation add_operation) {
  std::vector<Operation> batch;
  std::vector<Operation> skipped;
  while (!operations.empty() && batch.size() < max_count && skipped.size() < max_count) {
    (add_operation(operations.front().input) ? batch : skipped)
        .push_back(std::move(operations.front()));
    operations.pop_front();
  }
  while (!skipped.empty()) {
    operations.push_front(std::move(skipped.back()));
    skipped.pop_back();
  }
  return batch;
}

// The keys and the size of the transactions of one request.
class CommitSet {
 public:
  // Returns false if `transaction` needs another request. The first one always fits.
  bool AddTransaction(const Transaction& transaction) {
    std::vector<std::string> modified_keys = transaction.deletes;
    uint64_t size = size_;
    for (const auto& [key, value] : transaction.puts) {
      modified_keys.push_back(key);
      size += key.size() + value.size();
    }
    const size_t operation_count =
        std::max({operation_count_, modified_keys.size(), transaction.comparisons.size()});
    const auto is_modified = [&](const std::string& key) { return modified_keys_.contains(key); };
    const auto is_used = [&](const std::string& key) {
      return is_modified(key) || compared_keys_.contains(key);
    };
    if (!is_empty_ &&
        (size > kMaxBatchSize || operation_count > Transaction::kMaxBatchedOperationCount ||
         std::ranges::any_of(modified_keys, is_used) ||
         std::ranges::any_of(transaction.comparisons, is_modified,
                             &Transaction::Comparison::key))) {
      return false;
    }
    is_empty_ = false;
    size_ = size;
    operation_count_ = operation_count;
    modified_keys_.insert(modified_keys.begin(), modified_keys.end());
    for (const auto& comparison : transaction.comparisons) compared_keys_.insert(comparison.key);
    return true;
  }

 private:
  bool is_empty_ = true;
  uint64_t size_ = 0;
  size_t operation_count_ = 0;  // Of the longest list of any transaction.
  std::set<std::string> modified_keys_;
  std::set<std::string> compared_keys_;
};

}  // namespace

BatchingStore::BatchingStore(MetadataStore& store, Runtime& runtime, BatchedOperations operations)
    : store_(store),
      operations_(operations),
      reads_(runtime, TakeReads, [this](const auto& batch) { return SendReads(batch); }),
      confirmations_(runtime, TakeConfirmations,
                     [this](const auto& batch) { return SendConfirmations(batch); }),
      commits_(runtime, TakeCommits, [this](const auto& batch) { return SendCommits(batch); }) {}

Task<Result<KeyValue>> BatchingStore::Get(std::string key) {
  Result<std::vector<KeyValue>> entries = co_await GetBatch({std::move(key)});
  if (!entries) co_return ForwardError(entries);
  co_return std::move(entries->front());
}

Task<Result<KeyValue>> BatchingStore::GetConfirmed(std::string key) {
  return confirmations_.Submit(std::move(key));
}

Task<Result<std::vector<KeyValue>>> BatchingStore::GetBatch(std::vector<std::string> keys) {
  return reads_.Submit(std::move(keys));
}

Task<Result<std::vector<KeyValue>>> BatchingStore::List(std::string prefix) {
  return store_.List(std::move(prefix));
}

Task<Result<std::vector<KeyValue>>> BatchingStore::ListModified(std::string prefix,
                                                                Revision min_revision) {
  return store_.ListModified(std::move(prefix), min_revision);
}

Task<Result<Revision>> BatchingStore::Commit(Transaction transaction) {
  if (operations_ == BatchedOperations::kOnlyReads) return store_.Commit(std::move(transaction));
  return commits_.Submit(std::move(transaction));
}

BatchingStore::ReadQueue::Batch BatchingStore::TakeReads(ReadQueue::Operations& operations) {
  // Reads of the same keys need no room in the request, so there can be more reads than keys.
  constexpr size_t kMaxReadCount = 8 * Transaction::kMaxOperationCount;
  std::set<std::string> batch_keys;
  return TakeOperations(operations, kMaxReadCount, [&](const std::vector<std::string>& keys) {
    const size_t new_key_count =
        std::ranges::count_if(keys, [&](const auto& key) { return !batch_keys.contains(key); });
    if (!batch_keys.empty() &&
        batch_keys.size() + new_key_count > Transaction::kMaxOperationCount) {
      return false;
    }
    batch_keys.insert(keys.begin(), keys.end());
    return true;
  });
}

BatchingStore::ConfirmationQueue::Batch BatchingStore::TakeConfirmations(
    ConfirmationQueue::Operations& operations) {
  const std::string first_key = operations.front().input;
  return TakeOperations(operations, operations.size(),
                        [&](const std::string& key) { return key == first_key; });
}

BatchingStore::CommitQueue::Batch BatchingStore::TakeCommits(CommitQueue::Operations& operations) {
  CommitSet commits;
  return TakeOperations(operations, Transaction::kMaxBatchedOperationCount,
                        [&](const Transaction& entry) { return commits.AddTransaction(entry); });
}

Task<Result<>> BatchingStore::SendReads(std::span<const ReadQueue::Operation> batch) {
  std::map<std::string_view, size_t> indexes;
  std::vector<std::string> keys;
  for (const ReadQueue::Operation& read : batch) {
    for (const std::string& key : read.input) {
      if (indexes.try_emplace(key, keys.size()).second) keys.push_back(key);
    }
  }
  const Result<std::vector<KeyValue>> entries = co_await store_.GetBatch(std::move(keys));
  if (HasError(entries, ErrorCode::kCorrupt)) {
    // An unreadable value must fail only the reads of its own key.
    if (batch.size() == 1) {
      batch.front().result.SetValue(
          MakeError(ErrorCode::kUnavailable, "{}", entries.error().message));
      co_return {};
    }
    const Result<> first_half = co_await SendReads(batch.first(batch.size() / 2));
    if (!first_half) co_return first_half;
    co_return co_await SendReads(batch.subspan(batch.size() / 2));
  }
  if (!entries) co_return ForwardError(entries);
  for (const ReadQueue::Operation& read : batch) {
    std::vector<KeyValue> read_entries;
    read_entries.reserve(read.input.size());
    for (const std::string& key : read.input) read_entries.push_back((*entries)[indexes.at(key)]);
    read.result.SetValue(std::move(read_entries));
  }
  co_return {};
}

Task<Result<>> BatchingStore::SendConfirmations(const ConfirmationQueue::Batch& batch) {
  const Result<KeyValue> entry = co_await store_.GetConfirmed(batch.front().input);
  if (!entry) co_return ForwardError(entry);
  for (const ConfirmationQueue::Operation& read : batch) read.result.SetValue(entry);
  co_return {};
}

Task<Result<>> BatchingStore::SendCommits(const CommitQueue::Batch& batch) {
  if (batch.size() == 1) {
    Result<Revision> revision = co_await store_.Commit(batch.front().input);
    if (IsTransportError(revision)) co_return ForwardError(revision);
    batch.front().result.SetValue(std::move(revision));
    co_return {};
  }
  std::vector<Transaction> transactions;
  transactions.reserve(batch.size());
  for (const CommitQueue::Operation& commit : batch) transactions.push_back(commit.input);
  Result<CommitOutcomes> outcomes = co_await store_.CommitBatch(std::move(transactions));
  if (!outcomes) co_return ForwardError(outcomes);
  for (size_t index = 0; index < batch.size(); ++index) {
    batch[index].result.SetValue(std::move((*outcomes)[index]));
  }
  co_return {};
}

}  // namespace spindown
