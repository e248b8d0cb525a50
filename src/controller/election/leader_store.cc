#include "controller/election/leader_store.h"

#include <algorithm>
#include <iterator>

#include "metadata/history_records.h"

namespace spindown {
namespace {

// Rewritten by every transaction of a leader that deletes a key.
constexpr const char* kDeletionKey = "deletion";
// Both leave room for what Write and Commit add, within the limits of etcd.
constexpr size_t kMaxGroupOperationCount = Transaction::kMaxOperationCount - 8;
constexpr size_t kMaxGroupSize = 512 * kKiB;

template <typename KeyReader>
Task<Result<bool>> HasFailedCondition(const std::vector<Transaction::Comparison>& conditions,
                                      KeyReader read_key) {
  for (const Transaction::Comparison& condition : conditions) {
    const Result<KeyValue> current = co_await read_key(condition.key);
    if (!current) co_return ForwardError(current);
    if (current->revision != condition.expected_revision) co_return true;
  }
  co_return false;
}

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
  const auto read_key = [this](const std::string& name) {
    return Retry([this, name] { return metadata_.Get(name); });
  };
  std::optional<Revision> compared_revision;
  for (int attempt = 0;; ++attempt) {
    if (attempt > 1) co_await runtime_.clock.SleepFor(kRetryDelay);
    // Read before `key`, because an earlier attempt may itself have changed these keys.
    Result<bool> has_failed_condition = false;
    if (attempt > 0) has_failed_condition = co_await HasFailedCondition(conditions, read_key);
    if (!has_failed_condition) co_return ForwardError(has_failed_condition);
    const Result<KeyValue> entry = co_await read_key(key);
    if (!entry) co_return ForwardError(entry);
    const bool has_new_value =
        is_deletion ? entry->revision == 0 : entry->value == transaction.puts.front().value;
    if (has_new_value && compared_revision && entry->revision != *compared_revision) {
      runtime_.probes.RecordHit("controller.unknown_commit_was_applied");
      co_return entry->revision;
    }
    if (*has_failed_condition) {
      co_return MakeError(ErrorCode::kConflict, "a condition of the write to {} has failed", key);
    }
    compared_revision = entry->revision;
    transaction.comparisons = conditions;
    transaction.comparisons.push_back({key, entry->revision});
    if (entry->revision == 0) {
      const Result<KeyValue> deletion = co_await read_key(kDeletionKey);
      if (!deletion) co_return ForwardError(deletion);
      transaction.comparisons.push_back({kDeletionKey, deletion->revision});
    }
    Result<Revision> revision = co_await Commit(transaction);
    if (!HasError(revision, ErrorCode::kConflict)) co_return revision;
  }
}

Task<Result<Revision>> LeaderStore::WriteInGroup(Transaction transaction) {
  SPINDOWN_CHECK(transaction.deletes.empty());
  const auto result = pending_members_.emplace_back(std::move(transaction)).result.GetFuture();
  if (group_writer_.empty()) group_writer_.Spawn(WriteGroups());
  co_return co_await result;
}

// Write fails only if no attempt was or will be applied, so each member can then try by itself.
Task<> LeaderStore::WriteGroups() {
  while (!pending_members_.empty()) {
    std::vector<GroupMember> members = TakeGroup();
    Transaction group;
    for (const GroupMember& member : members) {
      std::ranges::copy(member.transaction.comparisons, std::back_inserter(group.comparisons));
      std::ranges::copy(member.transaction.puts, std::back_inserter(group.puts));
    }
    const Result<Revision> revision = co_await Write(std::move(group));
    TaskScope single_writes;
    for (GroupMember& member : members) {
      if (revision || members.size() == 1) {
        member.result.SetValue(revision);
      } else {
        single_writes.Spawn(WriteMember(std::move(member)));
      }
    }
    co_await single_writes.Join();
  }
}

std::vector<LeaderStore::GroupMember> LeaderStore::TakeGroup() {
  std::vector<GroupMember> members;
  size_t operation_count = 0;
  size_t size = 0;
  for (; !pending_members_.empty(); pending_members_.pop_front()) {
    const Transaction& next = pending_members_.front().transaction;
    operation_count += std::max(next.comparisons.size(), next.puts.size());
    for (const Transaction::Put& put : next.puts) size += put.value.size();
    if (!members.empty() && (operation_count > kMaxGroupOperationCount || size > kMaxGroupSize)) {
      break;
    }
    members.push_back(std::move(pending_members_.front()));
  }
  return members;
}

Task<> LeaderStore::WriteMember(GroupMember member) {
  member.result.SetValue(co_await Write(std::move(member.transaction)));
}

}  // namespace spindown
