#pragma once

#include <set>

#include "manager/state/state_committer.h"
#include "manager/state/write_pressure.h"

namespace spindown::manager {

// Takes ranges from the holders that reclaim cannot write, so that truncation can pass them: from
// placeholders, legacy homes, and undesired homes that have failed. A holder loses a range only
// while a home on each desired disk holds it. The commit that truncates also stores the release.
//
// A failed home loses only the extents that have pending data, so that it can return cheaply. Its
// first release makes it unreadable, and so waits until it pins much of the logs, or old records.
// That commit compares the record of a node that keeps a powered home. The controller stores a
// power-off and then reads the homes, so it never relies on a home that is becoming partial.
class RangeReleaser {
 public:
  RangeReleaser(VolumeContext& volume, RunTable& runs, const WritePressure& pressure,
                StateCommitter& committer)
      : volume_(volume), runs_(runs), pressure_(pressure), committer_(committer) {}

  // Call it periodically while the volume has a home that is not desired.
  void ReleaseDueRanges();
  void ReleaseRanges(Run& run);

  // True if writes wait for a release in `run`.
  bool IsForced(const Run& run) const;
  // True if a due release may wait for `target` to gain a range.
  bool NeedsGain(const Run& run, const Home& target) const;
  // Returns the copyable extents with the oldest such records. Empty unless NeedsGain.
  RangeSet SelectGain(const Run& run, Home& target) const;

 private:
  size_t GetRunIndex(const Run& run) const { return runs_.FindRunIndex(run.range().offset); }
  bool IsReleasable(const Run& run, const Home& home) const;
  bool IsDue(const Run& run, const Home& home) const;
  // Returns the ranges that a confirmed home on each desired disk holds.
  RangeSet FindCoveredRanges(const Run& run) const;
  // Returns a home that serves the run without the readable `home_id`, or null if that must stay
  // readable.
  const Home* FindRemainingHome(Run& run, HomeId home_id) const;
  Task<> DemoteHome(Run& run, HomeId home_id);
  Task<> CommitDemotion(Run& run, HomeId home_id);

  VolumeContext& volume_;
  RunTable& runs_;
  const WritePressure& pressure_;
  StateCommitter& committer_;
  std::set<size_t> demoting_runs_;
  // Bounds the comparisons of one transaction.
  Semaphore commit_slots_{16};
  TaskScope tasks_;
};

}  // namespace spindown::manager
