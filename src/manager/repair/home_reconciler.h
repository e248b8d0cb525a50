#pragma once

#include <cstdint>
#include <map>
#include <set>

#include "manager/reclaim/reclaimer.h"
#include "manager/repair/home_dropper.h"
#include "manager/state/state_committer.h"
#include "manager/state/write_pressure.h"

namespace spindown::manager {

// Converges the homes of each run to the disks of the VolumeRecord: repair, migration and drain.
//
// A new home holds no range, and gains them in offset order, in reclaim passes. A run that has lost
// a home gets the new one at once, so that it can gain pinned ranges while its copy waits. A
// partial home that returns is filled in the same way. The HomeDropper then drops the undesired
// home.
class HomeReconciler {
 public:
  HomeReconciler(const VolumeCopies& copies, const WritePressure& pressure,
                 StateCommitter& committer, Reclaimer& reclaimer)
      : copies_(copies),
        volume_(copies.volume),
        runs_(copies.runs),
        pressure_(pressure),
        committer_(committer),
        reclaimer_(reclaimer) {}

  // Never completes. Recovery decides when it may start.
  Task<> RunLoop();

 private:
  struct CopyState {
    bool is_active = false;
    Duration retry_delay{};
    TimePoint retry_time;
    std::optional<DiskId> failed_target;
  };

  // Invalidates the homes of removed nodes, drops the unneeded unreadable ones, and sorts the rest.
  void NormalizeHomes(size_t run_index);
  // `target` counts as another home.
  bool IsNeededForTwoRacks(size_t run_index, const Home& home,
                           std::optional<NodeId> target = std::nullopt) const;
  // Returns an undesired partial home that can become readable sooner than a desired one, or null.
  const Home* FindReturnedHome(size_t run_index) const;
  bool HasLostHome(size_t run_index) const;
  // True if the run is complete again once some nodes return within their repair delay.
  bool AwaitsReturn(size_t run_index) const;

  // Returns true if a desired home is missing.
  bool StartCopies();
  bool IsRunIdle(size_t run_index) const;
  void StartCopy(size_t run_index, DiskStatus& target);
  bool HasCopySlot(const DiskStatus& target) const;
  bool CanStartCopy(size_t run_index, const DiskStatus& target) const;
  // A run has one step at a time, and waits after one that has failed.
  Task<> RunStep(size_t run_index, DiskId target, Task<Result<>> step);
  Task<Result<>> CopyInSlot(DiskId target, DiskStatus* source, Task<Result<>> copy);
  Task<> ListHome(Run& run, HomeId home_id);
  // Fails without adding a home if `target` has a leaving mark.
  Task<Result<>> AddHome(size_t run_index, DiskStatus& target);
  // Returns false if it has moved none.
  bool MovePlaceholders(size_t run_index, DiskStatus& target);
  Task<Result<>> AddAndFillHome(size_t run_index, DiskStatus& target);
  // Makes the partial home on `disk` readable.
  Task<Result<>> FillHome(size_t run_index, DiskId disk);

  const VolumeCopies& copies_;
  VolumeContext& volume_;
  RunTable& runs_;
  const WritePressure& pressure_;
  StateCommitter& committer_;
  Reclaimer& reclaimer_;
  HomeDropper dropper_{volume_, runs_, committer_};
  std::map<size_t, CopyState> copy_states_;  // By run index.
  std::set<DiskId> active_targets_;
  std::set<HomeId> listed_homes_;  // Whose listing is in progress.
  // Bounds the comparisons of one transaction.
  Semaphore addition_slots_{32};
  TaskScope tasks_;
};

}  // namespace spindown::manager
