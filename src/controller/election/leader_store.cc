#include "controller/election/leader_store.h"

#include "metadata/history_records.h"

namespace spindown {
namespace {

// Rewritten by every transaction of a leader that deletes a key.
constexpr const char* kDeletionKey = "deletion";

}  // namespace

Task<Result<>> LeaderStore::ConfirmTerm() {
  constexpr Duration kTimeout = 5s;  // Outlasts an election within etcd.
  const TimePoint deadline = runtime_.clock.GetTime() + kTimeout;
  while (!IsTermConfirmed()) {
    if (runtime_.clock.GetTime() >= deadline) {
      co_return MakeError(ErrorCode::kUnavailable,
                          "the controller cannot reach the metadata store");
    }
    co_await runtime_.clock.SleepFor(kRetryDelay);
  }
  co_return {};
}

Task<Result<Revision>> LeaderStore::Commit(Transaction transaction) {
  transaction.comparisons.push_back({MakeKey<LeaderRecord>(""), election_.leader().revision});
  transaction.comparisons.push_back({MakeKey<RollbackRecord>(""), 0});
  return Retry([this, fenced = std::move(transaction)] { return metadata_.Commit(fenced); });
}

// Comparing the revision of the first key keeps an attempt that timed out from being applied after
// a later write. A deletion restores revision 0, so a creation also compares kDeletionKey.
Task<Result<Revision>> LeaderStore::Write(Transaction transaction) {
  const bool is_deletion = transaction.puts.empty();
  const std::string key = is_deletion ? transaction.deletes.front() : transaction.puts.front().key;
  if (!transaction.deletes.empty()) transaction.puts.push_back({kDeletionKey, ""});
  const std::vector<Transaction::Comparison> conditions = transaction.comparisons;
  for (std::optional<Revision> compared_revision;; co_await runtime_.clock.SleepFor(kRetryDelay)) {
    // Read before `key`, because an earlier attempt may itself have changed these keys.
    bool has_failed_condition = false;
    for (const Transaction::Comparison& condition : conditions) {
      const Result<KeyValue> current = co_await Retry([&] { return metadata_.Get(condition.key); });
      if (!current) co_return ForwardError(current);
      has_failed_condition |= current->revision != condition.expected_revision;
    }
    const Result<KeyValue> entry = co_await Retry([&] { return metadata_.Get(key); });
    if (!entry) co_return ForwardError(entry);
    const bool has_new_value =
        is_deletion ? entry->revision == 0 : entry->value == transaction.puts.front().value;
    if (has_new_value && compared_revision && entry->revision != *compared_revision) {
      runtime_.probes.RecordHit("controller.unknown_commit_was_applied");
      co_return entry->revision;
    }
    if (has_failed_condition) {
      co_return MakeError(ErrorCode::kConflict, "a condition of the write to {} has failed", key);
    }
    compared_revision = entry->revision;
    transaction.comparisons = conditions;
    transaction.comparisons.push_back({key, entry->revision});
    if (entry->revision == 0) {
      const Result<KeyValue> deletion = co_await Retry([&] { return metadata_.Get(kDeletionKey); });
      if (!deletion) co_return ForwardError(deletion);
      transaction.comparisons.push_back({kDeletionKey, deletion->revision});
    }
    Result<Revision> revision = co_await Commit(transaction);
    if (!HasError(revision, ErrorCode::kConflict)) co_return revision;
  }
}

}  // namespace spindown
