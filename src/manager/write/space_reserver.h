#pragma once

#include "manager/state/run_table.h"
#include "manager/state/state_committer.h"
#include "manager/write/write_path.h"

namespace spindown::manager {

// Keeps the reservations of a thin volume a little above its used chunks; see ChunkMap. A write
// waits here and not in the WritePath, so it delays no trim and no write to a used chunk.
class SpaceReserver {
 public:
  SpaceReserver(VolumeContext& volume, RunTable& runs, StateCommitter& committer,
                const WritePath& write_path)
      : volume_(volume), runs_(runs), committer_(committer), write_path_(write_path) {}

  // Requests reservations, and releases unneeded chunks. Requires a recovered volume.
  Task<> RunLoop();
  // Completes when the chunks of `range` are used. Fails with kNoSpace if the leader has no space,
  // and with kUnavailable if the write should be resent.
  Task<Result<>> AwaitChunks(ByteRange range, uint64_t memory_size);

 private:
  // Returns true if a chunk still waits for reclaim or for an accepted write.
  bool StartRelease();
  Task<> ReleaseChunks(RangeSet chunks);

  VolumeContext& volume_;
  RunTable& runs_;
  ChunkMap& chunks_ = runs_.chunks();
  StateCommitter& committer_;
  const WritePath& write_path_;
  MemoryCharge charge_{volume_.host().runtime.memory, MemoryUse::kClientRequests};
  TaskScope release_;
};

}  // namespace spindown::manager
