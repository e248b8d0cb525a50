#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "manager/snapshot/background_io.h"
#include "manager/snapshot/snapshot_store.h"

namespace spindown::manager {

// Copies the pending units to the SnapshotStore before a home loses them. That normally happens at
// the next reclaim, so a client's write does not wait for it.
class Preserver {
 public:
  Preserver(VolumeContext& volume, RunTable& runs, BackgroundIo& io, SnapshotStore& store)
      : volume_(volume), runs_(runs), io_(io), store_(store) {}

  // Reserves the units of a write, or returns why it must wait. The caller then repeats the call.
  // No cut may fall between its success and the last record of the write.
  std::optional<WaitReason> AdmitWrite(ByteRange range);

  // Succeeds once the units of `range` with a committed write are preserved. Call it after reading
  // data for a home and before writing it, and for the whole run before raising a watermark. It
  // fails if that stalls, because the caller's reclaim slot may be needed to free log space.
  Task<Result<>> PreserveRange(const Run& run, ByteRange range, IoPriority priority);
  // Completes once `range`, which is within one run, has no pending unit, even without a write.
  Task<> AwaitPendingUnits(ByteRange range);

 private:
  // False if the write that made the unit pending has not committed, so no home can get it yet.
  bool IsOverwritten(const Run& run, UnitVersion unit) const;
  void StartSweeps();
  void StartSweep(const Run& run, IoPriority priority);
  Task<> SweepRun(const Run& run);
  Task<Result<>> PreserveUnits(std::vector<UnitVersion> units, IoPriority priority);

  VolumeContext& volume_;
  RunTable& runs_;
  BackgroundIo& io_;
  SnapshotStore& store_;
  std::map<uint64_t, IoPriority> sweep_priorities_;  // By the offset of each run with a sweep.
  uint32_t waiting_writer_count_ = 0;                // In PreserveRange.
  TimePoint next_start_time_;
  Semaphore batch_slots_{8};
  WaitQueue progressed_;
  TaskScope sweeps_;
};

}  // namespace spindown::manager
