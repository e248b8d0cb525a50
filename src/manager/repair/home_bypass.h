#pragma once

#include <set>

#include "manager/state/state_committer.h"
#include "manager/state/write_pressure.h"

namespace spindown::manager {

// Lets truncation pass a lost home whose replacement takes its reclaimed writes. The home is then
// unreadable until it has caught up, so this happens only once it pins much of the logs, or old
// records.
//
// The commit compares the record of a node that keeps a powered home. The controller stores a
// power-off and then reads the homes, so it never relies on a home that is being bypassed.
class HomeBypass {
 public:
  HomeBypass(VolumeContext& volume, RunTable& runs, const WritePressure& pressure,
             StateCommitter& committer)
      : volume_(volume), runs_(runs), pressure_(pressure), committer_(committer) {}

  void StartDueBypasses();

 private:
  bool IsDue(const Run& run, const Home& home) const;
  // Returns a home that serves the run without `home_id`, or null if that must not be bypassed.
  const Home* FindRemainingHome(size_t run_index, HomeId home_id) const;
  Task<> BypassHome(size_t run_index, HomeId home_id);
  Task<> CommitBypass(size_t run_index, HomeId home_id);

  VolumeContext& volume_;
  RunTable& runs_;
  const WritePressure& pressure_;
  StateCommitter& committer_;
  std::set<size_t> active_runs_;
  // Bounds the comparisons of one transaction.
  Semaphore commit_slots_{16};
  TaskScope tasks_;
};

}  // namespace spindown::manager
