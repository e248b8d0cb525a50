#pragma once

#include <cstdint>
#include <optional>

#include "manager/snapshot/preserver.h"
#include "manager/snapshot/snapshot_reader.h"

namespace spindown::manager {

// Executes the RevertIntent of a volume: writes the snapshot's contents to every unit that has
// changed since. These are ordinary versioned writes, so they reach every home and the cache in
// order, keep the other snapshots and count as changes. A later manager starts over. If the
// snapshot is lost, the revert stays active until the leader withdraws the intent.
class Reverter {
 public:
  Reverter(VolumeContext& volume, RunTable& runs, StateCommitter& committer, WritePath& write_path,
           BackgroundIo& io, Preserver& preserver, SnapshotReader& reader)
      : volume_(volume),
        runs_(runs),
        committer_(committer),
        write_path_(write_path),
        io_(io),
        preserver_(preserver),
        reader_(reader) {}

  // Client requests must wait while this is true.
  bool IsActive() const { return intent_ || !task_.empty(); }
  bool HasLostSnapshot() const {
    return intent_ && intent_->id != completed_id_ && !runs_.HasSnapshot(intent_->version);
  }
  // True if the revert has made no progress for a long time, because snapshot space is lacking.
  bool IsOutOfSpace() const;
  // True while it may write, which can outlast its intent.
  bool IsRunning() const { return !task_.empty(); }
  uint64_t completed_id() const { return completed_id_; }

  // Requires a recovered volume.
  void SetIntent(std::optional<RevertIntent> intent);

 private:
  bool IsCurrent(RevertIntent intent) const { return intent_ && intent_->id == intent.id; }
  Task<> RunLoop();
  Task<Result<>> RevertVolume(RevertIntent intent);
  Task<Result<>> RevertRange(Version version, ByteRange range);

  VolumeContext& volume_;
  RunTable& runs_;
  StateCommitter& committer_;
  WritePath& write_path_;
  BackgroundIo& io_;
  Preserver& preserver_;
  SnapshotReader& reader_;
  std::optional<RevertIntent> intent_;
  uint64_t completed_id_ = 0;
  std::optional<TimePoint> space_wait_time_;  // Model time.
  TaskScope task_;
};

}  // namespace spindown::manager
