#pragma once

#include <cstdint>
#include <map>
#include <set>

#include "manager/repair/home_bypass.h"
#include "manager/repair/home_dropper.h"
#include "manager/repair/run_copier.h"
#include "manager/state/state_committer.h"
#include "manager/state/write_pressure.h"

namespace spindown::manager {

// Converges the homes of each run to the disks of the VolumeRecord: repair, migration and drain.
//
// A new home is stored as unreadable, which holds back truncation, and is then filled. In a
// migration each attempt gets a new HomeId, so that it starts from zeros. A run that has lost a
// home gets a replacement at once instead, which takes reclaim while it waits for its copy. The
// HomeDropper then drops the undesired home.
class HomeReconciler {
 public:
  HomeReconciler(const VolumeCopies& copies, const WritePressure& pressure,
                 StateCommitter& committer, Reclaimer& reclaimer)
      : copies_(copies),
        volume_(copies.volume),
        runs_(copies.runs),
        pressure_(pressure),
        committer_(committer),
        copier_(copies, reclaimer) {}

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
  bool IsNeededForTwoRacks(size_t run_index, const Home& home) const;
  bool HasLostHome(size_t run_index) const;
  // True if the run is complete again once some nodes return within their repair delay.
  bool AwaitsReturn(size_t run_index) const;

  // Returns true if a desired home is missing.
  bool StartCopies();
  bool IsRunIdle(size_t run_index) const;
  void StartCopy(size_t run_index, DiskStatus& target);
  bool HasCopySlot(const DiskStatus& target) const;
  bool CanStartCopy(const Run& run, const DiskStatus& target) const;
  // A run has one step at a time, and waits after one that has failed.
  Task<> RunStep(size_t run_index, DiskId target, Task<Result<>> step);
  Task<Result<>> CopyInSlot(DiskId target, DiskStatus* source, Task<Result<>> copy);
  // Returns a home without a writer. Fails without adding one if `target` has a leaving mark.
  Task<Result<HomeId>> AddHome(size_t run_index, DiskStatus& target, bool is_replacement);
  Task<Result<>> AddAndFillHome(size_t run_index, DiskStatus& target);
  Task<Result<>> AddReplacement(size_t run_index, DiskStatus& target);
  Task<Result<>> FillReplacement(size_t run_index, HomeId home_id);

  const VolumeCopies& copies_;
  VolumeContext& volume_;
  RunTable& runs_;
  const WritePressure& pressure_;
  StateCommitter& committer_;
  RunCopier copier_;
  HomeBypass bypass_{volume_, runs_, pressure_, committer_};
  HomeDropper dropper_{volume_, runs_, committer_};
  std::map<size_t, CopyState> copy_states_;  // By run index.
  std::set<DiskId> active_targets_;
  bool can_use_replacements_ = true;  // See FillReplacement.
  // Bounds the comparisons of one transaction.
  Semaphore addition_slots_{32};
  TaskScope tasks_;
};

}  // namespace spindown::manager
