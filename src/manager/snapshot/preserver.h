#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "manager/snapshot/background_io.h"
#include "manager/snapshot/snapshot_store.h"

namespace spindown::manager {

// Copies the pending units to the SnapshotStore before a home loses them. That normally happens at
// the next reclaim, so a client's write does not wait for it.
//
// That needs log space, and the reclaim that frees log space needs the units preserved. Few units
// fit into the relocation reserve. If the logged writes have more, the volume has an *excess*. Its
// preservation then stops before the logs are full, and the logs *rotate*: the Relogger moves the
// clients' records from the tail to the head, which frees the store's reclaimed records.
// If the logs fill nevertheless, the preservation is *direct*: it bypasses them.
class Preserver {
 public:
  Preserver(VolumeContext& volume, RunTable& runs, const WritePressure& pressure, BackgroundIo& io,
            DirectWriter& direct_writer, SnapshotStore& store)
      : volume_(volume),
        runs_(runs),
        pressure_(pressure),
        io_(io),
        direct_writer_(direct_writer),
        store_(store) {}

  // Reserves the units of a write, or returns why it must wait. The caller then repeats the call.
  // No cut may fall between its success and the last record of the write.
  std::optional<WaitReason> AdmitWrite(ByteRange range, bool is_trim);
  // Undoes AdmitWrite for the units of `range` that no committed write and no write to
  // `sent_ranges` needs.
  void ReleaseUnits(ByteRange range, const RangeSet& sent_ranges);
  // Call it after SnapshotStore::AddRecoveredWrites.
  void TrackRecoveredExcess();
  // Returns the index below which the clients' records of `stream` must be re-logged, given that
  // its logger has requested their release.
  uint64_t GetRotationEndIndex(const Stream& stream) const;

  // Succeeds once the units of `range` with a committed write are preserved. Call it after reading
  // data for a home and before writing it, and for the whole run before raising a watermark. It
  // fails if that stalls, because the caller's reclaim slot may be needed to free log space.
  Task<Result<>> PreserveRange(const Run& run, ByteRange range, IoPriority priority);
  // Completes once `range`, which is within one run, has no pending unit, even without a write.
  Task<> AwaitPendingUnits(ByteRange range);

 private:
  static constexpr uint64_t kMaxBatchCount = 8;

  // One pass over the pending units of a part of a run, in offset order.
  struct Sweep {
    ByteRange range;
    IoPriority priority = IoPriority::kUrgentReclaim;
    // For PreserveRange: it skips the units that are not overwritten, and ends with that call.
    bool is_for_home = false;
    uint64_t next_offset = range.offset;
    bool is_direct = false;  // Of its current batch.

    bool IsComplete() const { return next_offset >= range.end(); }
  };
  struct WaitingTrim {
    ByteRange range;
    uint64_t reserved_count = 0;  // The units that it has made pending.
  };
  using SweepQueue = std::deque<std::shared_ptr<Sweep>>;

  // Returns the most log space that the preservation of `unit_count` units takes.
  double GetLogSize(uint64_t unit_count) const;
  bool FitsReserve() const;
  bool CanRotateLogs() const;
  // The log size that the pending units may have without an excess, and how far they exceed it.
  double GetReservedSize() const;
  double GetExcessSize() const;
  // The ratio of the pending data to the bound of an excess.
  double GetExcessFraction() const;
  bool HasExcess() const;
  // Returns the log size of the units that are pending only for a trim outside of `write_range`.
  double GetWaitingTrimSize(ByteRange write_range) const;
  // True if a write may be logged although GetExcessSize() is positive.
  bool AdmitExcess(ByteRange range, bool is_trim);
  bool HasLargeBacklog(bool is_internal) const;
  bool MustLeaveRotationSpace() const;
  // True if the logs are nearly full, have refused several batches, or take no new versions because
  // the volume is recovering.
  bool ShouldBypassLogs() const;
  // Likewise, if the store's homes are available and respond. Otherwise the preservation takes the
  // last log space.
  bool MustBypassLogs() const;
  // True if a pass that needs a preservation must leave its worker and its disk to the store's
  // runs.
  bool MustReclaimStoreFirst() const;
  // False if the write that made the unit pending has not committed, so no home can get it yet.
  bool IsOverwritten(UnitVersion unit) const;
  // True if a write to `range` would make a reclaim depend on further units.
  bool AddsReclaimDependency(ByteRange range) const;
  bool IsAllocated(UnitVersion unit) const;

  void StartDueSweeps();
  void StartSweep(ByteRange range);
  void QueueSweep(std::shared_ptr<Sweep> sweep);
  static void EraseEndedSweeps(SweepQueue& queue);
  // For a sweep of `run`. It also defers the passes of `run` if MustReclaimStoreFirst().
  void UpdateDeadlines(Run& run);
  // Serves the sweeps of `run` round-robin, one batch at a time.
  Task<> SweepRun(Run& run);
  Task<Result<>> AdvanceSweep(Sweep& sweep);
  uint64_t GetMaxLoggingSize() const;  // Of all concurrent batches.
  uint64_t GetBatchSize(const Sweep& sweep) const;
  // Returns the next batch of `sweep`, and advances that to the start of the batch.
  std::vector<UnitVersion> SelectUnits(Sweep& sweep) const;
  bool HasLogSpace(const Sweep& sweep) const;
  // Both can succeed without effect if log space is lacking.
  Task<Result<>> PreserveUnits(std::vector<UnitVersion> units, const Sweep& sweep);
  Task<Result<>> StoreBatch(std::vector<UnitCopy> copies, const Sweep& sweep);

  VolumeContext& volume_;
  RunTable& runs_;
  const WritePressure& pressure_;
  BackgroundIo& io_;
  DirectWriter& direct_writer_;
  SnapshotStore& store_;
  std::map<uint64_t, SweepQueue> sweep_queues_;  // By the offset of each run with a SweepRun.
  uint32_t waiting_writer_count_ = 0;            // In PreserveRange.
  uint32_t cancelled_batch_count_ = 0;           // Since the last stored batch.
  // Writes may keep GetExcessSize() at this value. It falls by half of what is preserved, so they
  // continue while an excess shrinks.
  std::optional<double> excess_allowance_;
  double write_credit_size_ = 0;  // What writes may log despite MustLeaveRotationSpace().
  WaitingTrim waiting_trim_;
  ScopedCount volume_count_;  // See HostContext::preserving_volume_count.
  TimePoint stall_deadline_;
  TimePoint rotation_deadline_;
  TimePoint direct_deadline_ = TimePoint::max();  // For the success of the next direct batch.
  TimePoint next_start_time_;
  Semaphore batch_slots_{kMaxBatchCount};  // A direct batch takes all of them.
  WaitQueue progressed_;
  TaskScope sweeps_;
};

}  // namespace spindown::manager
