#pragma once

#include <cstdint>

#include "manager/state/state_committer.h"

namespace spindown::manager {

// Finds lost and damaged copies before a client needs them, and marks them in their tables. Its
// loops never complete, and require a recovered volume.
class CopyVerifier {
 public:
  CopyVerifier(VolumeContext& volume, RunTable& runs, StreamTable& streams,
               StateCommitter& committer)
      : volume_(volume), runs_(runs), streams_(streams), committer_(committer) {}

  // Fetches the index of each member of a sealed stream whose node has restarted.
  Task<> VerifyStreams();
  // Checks the watermark of each home whose node has restarted, once its disk spins anyway. After
  // an unplanned boot it wakes the disk.
  Task<> VerifyHomes();

 private:
  // These return true if the check needs no retry.
  Task<bool> VerifyMember(StreamId stream_id, size_t member);
  Task<bool> VerifyWatermark(Run& run, HomeId home_id);
  // Gives up each outdated home that another home can replace, or that an operator has abandoned.
  Task<bool> InvalidateOutdatedHomes();

  Task<> AbandonHome(size_t run_index, HomeId home_id);

  VolumeContext& volume_;
  RunTable& runs_;
  StreamTable& streams_;
  StateCommitter& committer_;
};

}  // namespace spindown::manager
