#pragma once

#include <cstdint>
#include <map>
#include <set>

#include "manager/reclaim/home_writer.h"
#include "manager/state/state_committer.h"

namespace spindown::manager {

// Converges the homes of each run to the disks of the VolumeRecord: repair, migration and drain.
//
// Each attempt to fill a home gets a new HomeId, so that it starts from zeros. The home is stored
// as unreadable before the copy, which holds back truncation. The copy covers the allocated ranges,
// and reclaim then adds the writes that arrived meanwhile. An undesired home is dropped once every
// desired home of its run is readable, unless it may be the last powered one.
class HomeReconciler {
 public:
  HomeReconciler(Volume& volume, StateCommitter& committer)
      : volume_(volume), committer_(committer) {}

  // Never completes. Recovery decides when it may start.
  Task<> RunLoop();

 private:
  struct CopyState {
    bool is_active = false;
    Duration retry_delay{};
    TimePoint retry_time;
  };

  struct PowerSummary {
    bool is_any_on = false;
    bool may_any_be_draining = false;
  };

  // True if the run has a readable home on every desired disk, and on another one.
  bool HasReplacedHome(size_t run_index) const;
  Task<PowerSummary> ReadPowerStates(std::vector<DiskId> disks);
  Task<> DropReplacedHomes(size_t run_index);
  void SetDropPending(Home& home, bool is_pending);
  // Invalidates the homes of removed nodes, drops the unneeded unreadable ones, and sorts the rest.
  void NormalizeHomes(size_t run_index);
  // Returns true if a desired home is missing.
  bool StartCopies();
  bool CanStartCopy(const Run& run, const DiskStatus& target) const;
  Task<> BuildHome(size_t run_index, DiskStatus& target);
  Task<Result<>> CopyRun(size_t run_index, HomeWriter& writer);

  Volume& volume_;
  StateCommitter& committer_;
  std::map<size_t, CopyState> copies_;  // By run index.
  std::set<DiskId> active_targets_;
  TaskScope tasks_;
};

}  // namespace spindown::manager
