#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "manager/read/range_reader.h"
#include "manager/state/state_committer.h"
#include "manager/write/append_queue.h"

namespace spindown::manager {

// Frees the log space that is needed elsewhere: all of a stream that is damaged or has a failed or
// draining member, and the part of a stream that a logger asks to release. A run whose homes accept
// background I/O is reclaimed. Otherwise its live records are re-logged under the same versions,
// and if that is impossible its reclaim is forced. A node that powers off gets both.
//
// It also keeps superseded records from accumulating, since a recovery must read them all.
class Relogger final : private CommitListener {
 public:
  Relogger(const VolumeCopies& copies, const WritePressure& pressure, StateCommitter& committer,
           AppendQueue& append_queue)
      : copies_(copies),
        volume_(copies.volume),
        runs_(copies.runs),
        streams_(copies.streams),
        pressure_(pressure),
        committer_(committer),
        append_queue_(append_queue) {}

  // Never completes. Requires a recovered volume.
  Task<> RunLoop();
  void ReleaseLog(const ReleaseLogRequest& request);

 private:
  // The records of a stream below `end_index` are to be freed.
  struct Release {
    uint64_t end_index = 0;
    bool can_relog = false;
    bool is_forced = false;
    uint64_t rotation_end_index = 0;  // See Preserver::GetRotationEndIndex.
  };
  using Releases = std::map<StreamId, Release>;

  struct Batch {
    std::vector<Redirect> entries;
    uint64_t data_size = 0;
    bool is_paced = false;
  };

  Releases PlanReleases();
  bool CanRelog(const Stream& stream, bool is_evacuation) const;
  bool IsCompactionUseful() const;
  bool HasManyDeadRecords() const;
  bool HasSpareLogSpace() const;
  // True if dead records are about to delay writes, and the logs have space for copies of the live
  // ones.
  bool IsCompactionUrgent() const;
  // Truncates the records before the first live one of each stream, which needs no disk.
  void TruncateDeadRecords();
  // Releases the oldest 1/`divisor` of each stream whose previous compaction has ended.
  void StartCompaction(uint64_t divisor);
  // Requests urgent or forced reclaim, and returns the runs whose records must be re-logged.
  std::vector<Run*> RequestReclaim(const Releases& releases);
  void RequestTruncation(const Releases& releases);

  static bool MustRelog(const Redirect& entry, const Releases& releases);
  // Returns at most `max_count` of the entries to re-log, in the order of their logs.
  static std::vector<Redirect> ListEntries(std::span<Run* const> runs, const Releases& releases,
                                           size_t max_count);
  Task<> RelogRuns(std::vector<Run*> runs);
  // Removes a prefix from `entries`, and returns its parts that must still be re-logged.
  Batch TakeBatch(std::span<const Redirect>& entries);
  // Returns false if no copy of an entry is reachable.
  Task<bool> RelogBatch(const Batch& batch);
  // With `should_yield`, it then pauses if they were late.
  Task<> AwaitCommits(bool should_yield);
  Task<> AppendCopies(const std::vector<Redirect>& entries, Payload data);
  void HandleCommit(const LogRecord& record, LogLocation location) override;

  const VolumeCopies& copies_;
  VolumeContext& volume_;
  RunTable& runs_;
  StreamTable& streams_;
  const WritePressure& pressure_;
  StateCommitter& committer_;
  AppendQueue& append_queue_;
  // When an evacuation that has no stream to re-log to starts to force reclaim.
  std::optional<TimePoint> lost_stream_commit_time_;  // Set while a lost stream has records.
  TimePoint forced_reclaim_time_ = TimePoint::max();
  Version pin_version_;  // The committed version when the pins were last made exact.
};

}  // namespace spindown::manager
