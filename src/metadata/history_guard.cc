#include "metadata/history_guard.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <span>

#include "metadata/cluster_record.h"
#include "metadata/history_records.h"
#include "metadata/leader_record.h"
#include "metadata/records.h"

namespace spindown {
namespace {

using Markers = std::vector<KeyValue>;

constexpr Duration kRetryDelay = 500ms;

// Indexes in ListMarkerKeys.
constexpr size_t kClusterIndex = 0;
constexpr size_t kRestoreIndex = 1;
constexpr size_t kLeaderIndex = 2;
constexpr size_t kRenewalIndex = 3;
constexpr size_t kRollbackIndex = 4;
constexpr size_t kMarkerCount = 5;

std::vector<std::string> ListMarkerKeys() {
  return {MakeKey<ClusterRecord>(""), MakeKey<RestoreRecord>(""), MakeKey<LeaderRecord>(""),
          kRenewalKey, MakeKey<RollbackRecord>("")};
}

// A missing key yields the default record.
template <typename Record>
Record DecodeMarker(const KeyValue& entry) {
  return DecodeRecord<Record>(entry).value_or(Stored<Record>()).record;
}

bool HasSameOrigin(const Markers& known, const Markers& current) {
  return std::ranges::all_of(std::array{kClusterIndex, kRestoreIndex}, [&](size_t index) {
    return current[index].value == known[index].value &&
           current[index].revision == known[index].revision;
  });
}

// Returns what `current` lacks of `known`. Empty if it lacks nothing, or is of another restore that
// is not an earlier one.
std::string FindRollbackEvidence(const Markers& known, const Markers& current) {
  if (!HasSameOrigin(known, current)) {
    const uint64_t generation = DecodeMarker<RestoreRecord>(known[kRestoreIndex]).generation;
    if (DecodeMarker<RestoreRecord>(current[kRestoreIndex]).generation >= generation) return "";
    return fmt::format("restore number {}", generation);
  }
  const auto leader = DecodeMarker<LeaderRecord>(known[kLeaderIndex]);
  const TermPosition position{leader.term, leader.term_id, known[kRenewalIndex].revision};
  if (DecodeMarker<LeaderRecord>(current[kLeaderIndex])
          .HasReached(position, current[kRenewalIndex].revision)) {
    return "";
  }
  return fmt::format("revision {} of term {}", position.renewal_revision, position.term);
}

}  // namespace

Task<Result<KeyValue>> HistoryGuard::Get(std::string key) {
  Result<std::vector<KeyValue>> entries = co_await ReadWithMarkers({std::move(key)});
  if (!entries) co_return ForwardError(entries);
  co_return std::move(entries->front());
}

Task<Result<std::vector<KeyValue>>> HistoryGuard::GetBatch(std::vector<std::string> keys) {
  constexpr size_t kMaxKeyCount = Transaction::kMaxOperationCount - kMarkerCount;
  std::vector<KeyValue> entries;
  for (std::span remaining = keys; !remaining.empty();) {
    const std::span part = remaining.first(std::min(remaining.size(), kMaxKeyCount));
    Result<std::vector<KeyValue>> read = co_await ReadWithMarkers({part.begin(), part.end()});
    if (!read) co_return read;
    std::ranges::move(*read, std::back_inserter(entries));
    remaining = remaining.subspan(part.size());
  }
  co_return entries;
}

Task<Result<std::vector<KeyValue>>> HistoryGuard::ReadWithMarkers(std::vector<std::string> keys) {
  const size_t key_count = keys.size();
  std::ranges::move(ListMarkerKeys(), std::back_inserter(keys));
  for (bool needs_confirmation = false; !has_ended_;) {
    // A concurrent operation can return newer markers than this read.
    const Markers known = markers_;
    if (needs_confirmation) {
      const Result<KeyValue> confirmed = co_await store_.GetConfirmed(MakeKey<ClusterRecord>(""));
      if (!confirmed) co_return HandleError(confirmed.error());
    }
    Result<std::vector<KeyValue>> entries = co_await store_.GetBatch(keys);
    if (!entries) co_return HandleError(entries.error());
    const std::span marker_entries = std::span(*entries).subspan(key_count);
    const Markers current(marker_entries.begin(), marker_entries.end());
    if (has_ended_ || (node_ && current[kRollbackIndex].revision != 0)) break;
    if (!markers_.empty() && !HasSameOrigin(markers_, current)) {
      // A read from before this process was bound can predate the ClusterRecord.
      if (known.empty()) continue;
      break;
    }
    if (!known.empty() && !FindRollbackEvidence(known, current).empty()) {
      if (has_relayed_markers_ && !std::exchange(needs_confirmation, true)) continue;
      break;
    }
    AdvanceMarkers(current);
    entries->resize(key_count);
    co_return entries;
  }
  co_return EndHistory();
}

Task<Result<KeyValue>> HistoryGuard::GetConfirmed(std::string key) {
  // No later read is older than this one.
  const Result<KeyValue> confirmed = co_await store_.GetConfirmed(MakeKey<ClusterRecord>(""));
  if (!confirmed) co_return HandleError(confirmed.error());
  co_return co_await Get(std::move(key));
}

Task<Result<std::vector<KeyValue>>> HistoryGuard::List(std::string prefix) {
  return ListModified(std::move(prefix), 0);
}

Task<Result<std::vector<KeyValue>>> HistoryGuard::ListModified(std::string prefix,
                                                               Revision min_revision) {
  Result<std::vector<KeyValue>> entries =
      co_await store_.ListModified(std::move(prefix), min_revision);
  if (!entries) co_return HandleError(entries.error());
  const Result<KeyValue> verified = co_await Get(kRenewalKey);
  if (!verified) co_return ForwardError(verified);
  co_return entries;
}

Transaction HistoryGuard::AddMarkerComparisons(Transaction transaction) const {
  for (size_t index = 0; index < markers_.size(); ++index) {
    if (index == kRollbackIndex && !node_) continue;
    transaction.comparisons.push_back(
        {markers_[index].key, markers_[index].revision, index == kRenewalIndex});
  }
  return transaction;
}

bool HistoryGuard::AcceptRelayedMarkers(const Markers& known, const Markers& relayed) {
  if (has_ended_ || known.empty() || relayed.size() != kMarkerCount ||
      relayed[kRollbackIndex].revision != 0 || !HasSameOrigin(known, relayed) ||
      !FindRollbackEvidence(known, relayed).empty()) {
    return false;
  }
  has_relayed_markers_ = true;
  AdvanceMarkers(relayed);
  return true;
}

Task<Result<uint64_t>> HistoryGuard::CountKeys(std::string prefix) {
  const Result<uint64_t> count = co_await store_.CountKeys(std::move(prefix));
  if (!count) co_return HandleError(count.error());
  const Result<KeyValue> verified = co_await Get(kRenewalKey);
  if (!verified) co_return ForwardError(verified);
  co_return count;
}

Task<Result<Revision>> HistoryGuard::Commit(Transaction transaction) {
  while (!has_ended_) {
    if (markers_.empty()) co_return co_await store_.Commit(std::move(transaction));
    const Revision leader_revision = markers_[kLeaderIndex].revision;
    const Result<Revision> revision = co_await store_.Commit(AddMarkerComparisons(transaction));
    if (revision) {
      Markers committed = markers_;
      for (const auto& [key, value] : transaction.puts) {
        const auto marker = std::ranges::find(committed, key, &KeyValue::key);
        if (marker != committed.end()) *marker = {key, value, *revision};
      }
      AdvanceMarkers(committed);
      co_return revision;
    }
    if (!HasError(revision, ErrorCode::kConflict)) co_return HandleError(revision.error());
    // If a new term of the same history has begun, the caller's comparisons can still hold.
    const Result<KeyValue> leader = co_await Get(MakeKey<LeaderRecord>(""));
    if (!leader) co_return ForwardError(leader);
    if (leader->revision == leader_revision) co_return revision;
  }
  co_return EndHistory();
}

Task<Result<>> HistoryGuard::WaitForHistoryEnd() {
  while (!has_ended_) co_await ended_.Wait();
  for (;; co_await clock_.SleepFor(kRetryDelay)) {
    const Result<std::string> cause = co_await ReportHistoryEnd();
    if (cause) co_return MakeError(ErrorCode::kPermissionDenied, "{}", *cause);
  }
}

void HistoryGuard::ResetHistory() {
  markers_.clear();
  has_relayed_markers_ = false;
  has_ended_ = false;
}

Task<Result<Markers>> HistoryGuard::ReadConfirmedMarkers() {
  store_.ClearRevisionDecrease();
  const Result<KeyValue> confirmed = co_await store_.GetConfirmed(MakeKey<ClusterRecord>(""));
  if (!confirmed) co_return ForwardError(confirmed);
  co_return co_await store_.GetBatch(ListMarkerKeys());
}

// Returns why the history has ended.
Task<Result<std::string>> HistoryGuard::ReportHistoryEnd() {
  const Result<Markers> current = co_await ReadConfirmedMarkers();
  if (!current) co_return ForwardError(current);
  if (const auto stored = DecodeRecord<RollbackRecord>((*current)[kRollbackIndex])) {
    co_return stored->record.FormatRefusal();
  }
  // A restarted controller would write to an empty store, which a restore then refuses.
  if (!markers_.empty() && (*current)[kClusterIndex].value != markers_[kClusterIndex].value) {
    co_return EndHistory();
  }
  const RollbackRecord rollback{node_.value_or(0),
                                markers_.empty() ? "" : FindRollbackEvidence(markers_, *current)};
  if (rollback.evidence.empty()) co_return "etcd was restored while this process was running";
  Transaction transaction{.puts = {{MakeKey<RollbackRecord>(""), EncodeRecord(rollback)}}};
  for (const size_t index : {kClusterIndex, kRestoreIndex, kRollbackIndex}) {
    transaction.comparisons.push_back({(*current)[index].key, (*current)[index].revision});
  }
  const Result<Revision> committed = co_await store_.Commit(std::move(transaction));
  // A gateway's certificate does not permit this record. That gateway only stops itself.
  if (!committed && !HasError(committed, ErrorCode::kPermissionDenied)) {
    co_return ForwardError(committed);
  }
  co_return rollback.FormatRefusal();
}

void HistoryGuard::AdvanceMarkers(const Markers& markers) {
  // A restore writes the ClusterRecord last.
  if (markers[kClusterIndex].revision == 0) return;
  markers_.resize(markers.size());
  for (size_t index = 0; index < markers.size(); ++index) {
    if (markers[index].revision >= markers_[index].revision) markers_[index] = markers[index];
  }
}

std::unexpected<Error> HistoryGuard::EndHistory() {
  constexpr std::string_view kMessage = "etcd was emptied, restored or rolled back";
  if (!std::exchange(has_ended_, true)) spdlog::error("{}", kMessage);
  ended_.NotifyAll();
  return MakeError(ErrorCode::kUnavailable, "{}", kMessage);
}

std::unexpected<Error> HistoryGuard::HandleError(Error error) {
  return store_.ClearRevisionDecrease() ? EndHistory() : std::unexpected(std::move(error));
}

}  // namespace spindown
