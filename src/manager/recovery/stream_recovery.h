#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <vector>

#include "manager/recovery/member_index.h"
#include "manager/state/stream_table.h"

namespace spindown::manager {

struct RecoveredStream {
  // Every index from the stream's start index to its committed end index, unless it is abandoned.
  StreamRecords committed_records;
  // The records above those. Some may have been acknowledged, so all of them must be re-logged.
  std::vector<LogRecord> tail;
  // Set for an accepted loss that no earlier recovery has applied: the missing committed records.
  std::optional<RangeSet> newly_abandoned_indexes;
};

// Fences and reads one stream of an earlier epoch, and sets its committed end index.
//
// One member suffices for a sealed stream if it holds every index. It suffices for an open stream
// if its node has not restarted since the stream opened, or if an operator has declared the other
// member destroyed (--destroyed of `node remove` or `disk replace`). Otherwise both are needed,
// because a restarted member may have been rolled back. Neither a timeout nor a disk failure, which
// a restart may cure, ends that wait. If both members have lost records, the stream waits until an
// operator abandons it.
class StreamRecovery {
 public:
  StreamRecovery(VolumeContext& volume, StreamTable& streams, Stream& stream)
      : volume_(volume), streams_(streams), stream_(stream) {}

  // Retries until it succeeds, and reports what it waits for. Call it once.
  Task<RecoveredStream> Recover();

 private:
  Task<> KeepIndexCurrent(size_t member);
  Task<> FetchIndex(size_t member);
  bool IsDestroyed(size_t member) const;
  // True if the member has answered in its current boot, or never will.
  bool IsSettled(size_t member) const;
  bool IsTailKnown() const;
  bool IsKnownUncommitted(uint64_t record_index) const;
  uint64_t ComputeCommittedEndIndex() const;
  RangeSet MergeIndexes() const;
  // Returns the committed indexes that neither member lists.
  RangeSet FindMissingIndexes() const;
  // True if an earlier recovery has given up every record that is missing now.
  bool IsLossApplied() const;
  // Returns the remaining records if some are lost, and an operator has accepted that loss.
  std::optional<RecoveredStream> TrySalvage();
  RecoveredStream SalvageRecords();
  Task<std::optional<RecoveredStream>> TryRecover();
  Task<Result<std::vector<LogRecord>>> ReadTail(std::span<const Redirect> entries);
  // `result` is kNotFound if neither member has an intact copy, and kUnavailable if one may have.
  Task<> ReadTailRecord(Redirect entry, Result<Payload>& result);
  void VerifyMembers(bool has_tail);
  void ReportWaits();

  VolumeContext& volume_;
  StreamTable& streams_;
  Stream& stream_;
  int read_timeout_factor_ = 1;
  std::array<std::optional<MemberIndex>, 2> indexes_;
  StreamRecords records_;  // A superset of those in `indexes_`.
  // The member's log was emptied or rolled back after the stream opened, so its index does not
  // show where the stream ends.
  std::array<bool, 2> was_reset_{};
  std::array<BootId, 2> loss_boot_ids_{};  // In which the members last lacked records.
  std::array<ScopedCount, 2> waits_;
  ChangeSignal index_fetched_;
  TaskScope fetches_;
};

}  // namespace spindown::manager
