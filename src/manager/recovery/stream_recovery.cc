#include "manager/recovery/stream_recovery.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "metadata/records.h"

namespace spindown::manager {
namespace {

constexpr Duration kRetryDelay = 250ms;
// The second index is worth a short wait: it proves the tail committed, which saves re-logging it.
constexpr Duration kSecondIndexTimeout = 100ms;
constexpr int kMaxReadTimeoutFactor = 64;
constexpr Duration kReadTimeout = 3s;

}  // namespace

Task<RecoveredStream> StreamRecovery::Recover() {
  ChangeSignal::Subscription fetched(index_fetched_, volume_.clock());
  fetches_.Spawn(KeepIndexCurrent(0));
  fetches_.Spawn(KeepIndexCurrent(1));
  while (true) {
    co_await fetched.WaitFor(kRetryDelay);
    const auto is_expected = [&](size_t member) {
      return !IsSettled(member) && stream_.disks[member]->IsAvailable();
    };
    if (is_expected(0) || is_expected(1)) co_await fetched.WaitFor(kSecondIndexTimeout);
    std::optional<RecoveredStream> recovered = co_await TryRecover();
    if (!recovered) recovered = TrySalvage();
    if (recovered) {
      VerifyMembers(!recovered->tail.empty());
      co_return *std::move(recovered);
    }
    ReportWaits();
  }
}

Task<> StreamRecovery::KeepIndexCurrent(size_t member) {
  while (true) {
    const DiskStatus& disk = *stream_.disks[member];
    // Its records can no longer be read, so the member counts as if it had never answered.
    if (disk.is_removed || disk.HasFailed()) indexes_[member].reset();
    if (!IsSettled(member) && disk.IsAvailable()) co_await FetchIndex(member);
    co_await volume_.clock().SleepFor(kRetryDelay);
  }
}

Task<> StreamRecovery::FetchIndex(size_t member) {
  Result<MemberIndex> index = co_await FetchMemberIndex(volume_, stream_, member, &records_);
  if (!index) co_return;
  const auto [disk, opening_boot_id] = stream_.members[member];
  if (!stream_.end_index && index->boot_id != opening_boot_id) {
    const auto node = co_await GetRecord<NodeRecord>(volume_.host().metadata, disk.node);
    if (!node) co_return;
    was_reset_[member] = node->record.log_reset_boot_ids.at(disk.index) > opening_boot_id;
  }
  indexes_[member] = *std::move(index);
  index_fetched_.Notify();
}

bool StreamRecovery::IsDestroyed(size_t member) const { return stream_.disks[member]->is_removed; }

bool StreamRecovery::IsSettled(size_t member) const {
  return IsDestroyed(member) ||
         (indexes_[member] && indexes_[member]->boot_id == stream_.disks[member]->boot_id);
}

bool StreamRecovery::IsTailKnown() const {
  const auto is_sufficient = [&](size_t member) {
    return indexes_[member] && !was_reset_[member] &&
           (indexes_[member]->boot_id == stream_.members[member].boot_id || IsSettled(1 - member));
  };
  return stream_.end_index || is_sufficient(0) || is_sufficient(1);
}

// A member that has not restarted lists every record that it has acknowledged.
bool StreamRecovery::IsKnownUncommitted(uint64_t record_index) const {
  const auto is_missing_from = [&](size_t member) {
    const std::optional<MemberIndex>& index = indexes_[member];
    return index && index->boot_id == stream_.members[member].boot_id &&
           index->record_indexes.end() <= record_index;
  };
  return is_missing_from(0) || is_missing_from(1);
}

uint64_t StreamRecovery::ComputeCommittedEndIndex() const {
  if (stream_.end_index) return *stream_.end_index;
  uint64_t end_index = stream_.committed_end_index;
  for (const std::optional<MemberIndex>& index : indexes_) {
    if (index) end_index = std::max(end_index, index->committed_end_index);
  }
  if (!indexes_[0] || !indexes_[1]) return end_index;
  return std::min(indexes_[0]->record_indexes.FindFirstAbsent(end_index),
                  indexes_[1]->record_indexes.FindFirstAbsent(end_index));
}

RangeSet StreamRecovery::MergeIndexes() const {
  RangeSet record_indexes;
  for (const std::optional<MemberIndex>& index : indexes_) {
    if (!index) continue;
    for (const ByteRange range : index->record_indexes.ranges()) record_indexes.Insert(range);
  }
  return record_indexes;
}

RangeSet StreamRecovery::FindMissingIndexes() const {
  if (stream_.committed_end_index <= stream_.start_index) return {};
  const RangeSet::Ranges gaps = MergeIndexes().FindAbsent(
      {stream_.start_index, stream_.committed_end_index - stream_.start_index});
  return RangeSet({gaps.begin(), gaps.end()});
}

bool StreamRecovery::IsLossApplied() const {
  if (!stream_.end_index || stream_.abandoned_indexes.empty()) return false;
  RangeSet missing_indexes = FindMissingIndexes();
  for (const ByteRange range : stream_.abandoned_indexes) missing_indexes.Erase(range);
  return missing_indexes.ranges().empty();
}

std::optional<RecoveredStream> StreamRecovery::TrySalvage() {
  if (!stream_.has_lost_records || !IsSettled(0) || !IsSettled(1)) return std::nullopt;
  if (IsLossApplied()) return SalvageRecords();
  const bool is_listed = std::ranges::binary_search(volume_.record().abandoned_streams, stream_.id);
  const std::array boot_ids{stream_.disks[0]->boot_id, stream_.disks[1]->boot_id};
  if (std::exchange(loss_boot_ids_, boot_ids) != boot_ids) stream_.has_obsolete_consent = is_listed;
  if (!is_listed || stream_.has_obsolete_consent) return std::nullopt;
  RecoveredStream recovered = SalvageRecords();
  recovered.newly_abandoned_indexes = FindMissingIndexes();
  return recovered;
}

// Every remaining record counts as committed. The Relogger then copies them to another stream.
RecoveredStream StreamRecovery::SalvageRecords() {
  volume_.RecordProbe("manager.stream_abandoned");
  const RangeSet record_indexes = MergeIndexes();
  std::erase_if(records_, [&](const Redirect& record) {
    return record.length == 0 || !record_indexes.Contains({record.index, 1});
  });
  stream_.committed_end_index = std::max(stream_.committed_end_index, record_indexes.end());
  stream_.has_lost_records = false;
  streams_.MarkDamaged(stream_);
  return {.committed_records = std::move(records_)};
}

Task<std::optional<RecoveredStream>> StreamRecovery::TryRecover() {
  const RangeSet record_indexes = MergeIndexes();
  const uint64_t end_index = ComputeCommittedEndIndex();
  const bool is_complete =
      IsTailKnown() && record_indexes.FindFirstAbsent(stream_.start_index) >= end_index;
  stream_.has_lost_records = !is_complete && IsSettled(0) && IsSettled(1);
  if (!is_complete) co_return std::nullopt;

  std::vector<Redirect> tail_entries;
  for (uint64_t index = end_index; index < record_indexes.end() && !IsKnownUncommitted(index);
       ++index) {
    if (record_indexes.Contains({index, 1})) {
      tail_entries.push_back(records_[index - stream_.start_index]);
    }
  }
  Result<std::vector<LogRecord>> tail = co_await ReadTail(tail_entries);
  if (!tail || stream_.has_lost_records) co_return std::nullopt;
  records_.resize(end_index - stream_.start_index);
  stream_.committed_end_index = end_index;
  co_return RecoveredStream{std::move(records_), *std::move(tail)};
}

Task<Result<std::vector<LogRecord>>> StreamRecovery::ReadTail(std::span<const Redirect> entries) {
  std::vector<LogRecord> records;
  std::vector<Result<Payload>> results(entries.size());
  TaskScope reads;
  for (size_t index = 0; index < entries.size(); ++index) {
    if (!entries[index].is_zero) reads.Spawn(ReadTailRecord(entries[index], results[index]));
  }
  co_await reads.Join();
  for (size_t index = 0; index < entries.size(); ++index) {
    if (HasError(results[index], ErrorCode::kUnavailable)) {
      // A slow disk may never serve a long tail within a fixed timeout.
      read_timeout_factor_ = std::min(2 * read_timeout_factor_, kMaxReadTimeoutFactor);
      co_return ForwardError(results[index]);
    }
    if (results[index]) {
      records.push_back({entries[index].version, entries[index].range(), *results[index]});
    } else {
      // A committed record would have an intact copy on one of the members.
      volume_.RecordProbe("manager.recovery_dropped_record");
    }
  }
  co_return records;
}

Task<> StreamRecovery::ReadTailRecord(Redirect entry, Result<Payload>& result) {
  result = std::unexpected(Error{ErrorCode::kNotFound});
  bool may_be_lost = false;
  const size_t first_member = indexes_[0] ? 0 : 1;
  for (const size_t member : {first_member, 1 - first_member}) {
    const DiskStatus& disk = *stream_.disks[member];
    if (disk.IsAvailable()) {
      const ReadLogRequest request{.disk_index = disk.id.index,
                                   .stream = stream_.id,
                                   .pieces = {{entry.index, entry.range()}}};
      auto response = co_await volume_.CallNode(disk, disk.boot_id, request,
                                                kReadTimeout * read_timeout_factor_);
      if (response && response->data.size() == entry.length) {
        result = std::move(response->data);
        co_return;
      }
      if (HasError(response, ErrorCode::kNotFound) || HasError(response, ErrorCode::kCorrupt)) {
        // Without the partner, the record may have been acknowledged and is now lost.
        may_be_lost |= HasError(response, ErrorCode::kCorrupt) &&
                       (IsDestroyed(1 - member) || was_reset_[1 - member]);
        continue;
      }
    }
    result = std::unexpected(Error{ErrorCode::kUnavailable});
  }
  stream_.has_lost_records |= may_be_lost;
}

// A restarted member may lack acknowledged records of the tail. The CopyVerifier checks it once the
// tail is re-logged and the seal is stored.
void StreamRecovery::VerifyMembers(bool has_tail) {
  for (size_t member = 0; member < indexes_.size(); ++member) {
    const std::optional<MemberIndex>& index = indexes_[member];
    if (!index) {
      volume_.RecordProbe("manager.recovered_from_one_member");
    } else if (index->record_indexes.FindFirstAbsent(stream_.start_index) <
               stream_.committed_end_index) {
      streams_.MarkDamaged(stream_);
    } else if (!has_tail) {
      stream_.verified_boot_ids[member] = index->boot_id;
    }
  }
}

void StreamRecovery::ReportWaits() {
  volume_.RecordProbe("manager.recovery_blocked");
  if (stream_.has_lost_records) volume_.recovery_ended().NotifyAll();
  const auto has_lost_records = [&](size_t member) {
    return IsDestroyed(member) || was_reset_[member] ||
           (IsSettled(member) && !FindMissingIndexes().ranges().empty());
  };
  for (size_t member = 0; member < waits_.size(); ++member) {
    const DiskStatus& disk = *stream_.disks[member];
    if (stream_.has_lost_records) {
      waits_[member] = volume_.waits().BeginWait(WaitReason::kLostRecords, disk.id);
    } else if (!disk.IsAvailable() && !disk.is_removed && has_lost_records(1 - member)) {
      waits_[member] = volume_.waits().BeginWait(WaitReason::kLastLog, disk.id);
    } else if (!disk.IsNodeRunning() && !disk.is_removed) {
      waits_[member] = volume_.waits().BeginWait(WaitReason::kLogNode, disk.id);
    } else if (!IsSettled(member) && disk.HasFailed()) {
      waits_[member] = volume_.waits().BeginWait(WaitReason::kLogDisk, disk.id);
    } else if (!IsSettled(member)) {
      waits_[member] = volume_.waits().BeginWait(WaitReason::kLogIndex, disk.id);
    } else {
      waits_[member].reset();
    }
  }
}

}  // namespace spindown::manager
