#pragma once

#include <cstdint>
#include <vector>

#include "manager/read/read_planner.h"
#include "manager/write/append_queue.h"
#include "manager/write/write_path.h"

namespace spindown::manager {

// The contents that the homes and logs have for `range` at `version`.
struct VersionedRange {
  ByteRange range;
  Version version = kLatestVersion;
};

// What to do about a prefix of a lost range of an internal run.
struct RangeRewrite {
  ByteRange range;
  std::optional<Payload> data;  // Empty for zeros. Unset if the range stays lost.
};

// The reads and writes that a manager issues to its own volume. They bypass the cache and the
// queue of client writes, and count as no client request. Writes require a recovered volume.
class BackgroundIo final : private CommitListener {
 public:
  BackgroundIo(const VolumeCopies& copies, const WritePressure& pressure, AppendQueue& append_queue,
               WritePath& write_path)
      : copies_(copies),
        volume_(copies.volume),
        pressure_(pressure),
        append_queue_(append_queue),
        write_path_(write_path) {}

  // Returns the concatenated contents. Has a server booted if no copy is powered, and fails with
  // kTimeout after manager.request_timeout_seconds. kIoError means that a sector is destroyed,
  // unlike kRecoverableLossError.
  Task<Result<Payload>> Read(std::vector<VersionedRange> ranges, IoPriority priority);
  // Likewise, but acquires the size of the result from `budget` into `permit`. Other volumes share
  // the budget, so nothing is held while a source boots or spins up. The caller charges the
  // memory of the result.
  Task<Result<Payload>> ReadWithinBudget(std::vector<VersionedRange> ranges, IoPriority priority,
                                         Semaphore& budget, Semaphore::Permit& permit);

  // Completes when the records are queued. Empty `data` zeroes `range`. It waits for log space, but
  // may exceed the backlog bounds. With `may_use_reserve`, it uses the relocation reserve of a full
  // log instead.
  Task<> QueueWrite(ByteRange range, Payload data, bool may_use_reserve = false);
  // Completes when one record may be queued. The caller must not suspend before QueueRecord.
  Task<> AwaitRecordSpace(bool may_use_reserve = false);
  uint64_t GetMaxRecordSize() const;
  void QueueRecord(ByteRange range, Payload data);
  Task<> AwaitCommits() { return append_queue_.AwaitCommits(); }
  // Runs `logging`, which waits only in the functions above. Cancels it and returns false if no log
  // accepts records. Those that it has queued can still commit later.
  Task<bool> TryLogging(Task<> logging);
  // Completes when the backlog and the best log are below `max_fraction` of their bounds.
  Task<> AwaitLowPressure(double max_fraction);

  // Of the best log, or infinity if none accepts writes.
  double GetLogFillFraction() const;
  // True if the logs or the backlog are nearly full. False during an outage or a quiescence.
  bool LacksLogSpace() const;

 private:
  TimePoint GetReadDeadline() const;
  // `deadline` is in model time, and bounds only the wait for a reachable copy.
  Task<Result<Payload>> ReadUntil(std::vector<VersionedRange> ranges, IoPriority priority,
                                  TimePoint deadline);
  Task<Result<Payload>> ReadOnce(const std::vector<VersionedRange>& ranges, IoPriority priority,
                                 TimePoint deadline);
  // Returns one sector of `ranges` for each disk that their read would have to wait for.
  std::vector<VersionedRange> ListWakeSectors(const std::vector<VersionedRange>& ranges,
                                              IoPriority priority) const;
  void HandleCommit(const LogRecord& record, LogLocation location) override;

  const VolumeCopies& copies_;
  VolumeContext& volume_;
  const WritePressure& pressure_;
  AppendQueue& append_queue_;
  WritePath& write_path_;
  uint64_t uncommitted_size_ = 0;
};

}  // namespace spindown::manager
