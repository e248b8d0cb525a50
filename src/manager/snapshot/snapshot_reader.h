#pragma once

#include <vector>

#include "manager/read/read_barrier.h"
#include "manager/snapshot/background_io.h"
#include "manager/snapshot/snapshot_store.h"
#include "rpc/snapshot_messages.h"

namespace spindown::manager {

// Reads the snapshots of one volume at background priority. Its operations fail with kIoError if
// the snapshot of a version is deleted or lost. Requires a recovered volume.
class SnapshotReader {
 public:
  SnapshotReader(VolumeContext& volume, const RunTable& runs, ReadBarrier& barrier,
                 BackgroundIo& io, SnapshotStore& store, VolumeLimiter& limiter)
      : volume_(volume),
        runs_(runs),
        barrier_(barrier),
        io_(io),
        store_(store),
        limiter_(limiter) {}

  // An empty `name` matches every snapshot.
  Result<> CheckSnapshot(Version version, const std::string& name = {}) const;
  // Fails with kTimeout after a long time in the queue, unless the request is urgent.
  Task<Result<Payload>> Read(ReadSnapshotRequest request);
  // See SlotTable::FindChanges. `version` may be kLatestVersion.
  Task<Result<std::vector<ByteRange>>> FindChanges(ByteRange range, Version base_version,
                                                   Version version);

 private:
  // Where each unit of a range is.
  struct Plan {
    std::vector<VersionedRange> sources;  // Of the units that are not in `zero_ranges`.
    std::vector<ByteRange> zero_ranges;
    size_t preserved_count = 0;
  };

  Task<Result<Semaphore::Permit>> AcquireReadBytes(ByteRange range, TimePoint issue_time,
                                                   bool is_urgent);
  Result<Plan> PlanRead(Version version, ByteRange range) const;

  VolumeContext& volume_;
  const RunTable& runs_;
  ReadBarrier& barrier_;
  BackgroundIo& io_;
  SnapshotStore& store_;
  VolumeLimiter& limiter_;
  Semaphore limiter_turn_{1};     // The volume's clients wait for at most one snapshot read.
  Semaphore read_bytes_turn_{1};  // Held by the head of the queue for `read_bytes_`.
  Semaphore read_bytes_{16 * kMiB};
  Semaphore urgent_read_bytes_{4 * kMiB};
};

}  // namespace spindown::manager
