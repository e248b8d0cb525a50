#pragma once

#include <cstdint>
#include <map>
#include <set>

#include "manager/reclaim/home_writer.h"
#include "manager/repair/home_dropper.h"
#include "manager/state/state_committer.h"
#include "manager/state/write_pressure.h"

namespace spindown::manager {

// Converges the homes of each run to the disks of the VolumeRecord: repair, migration and drain.
//
// Each attempt to fill a home gets a new HomeId, so that it starts from zeros. The home is stored
// as unreadable before the copy, which holds back truncation. The copy covers the allocated ranges,
// and reclaim then adds the writes that arrived meanwhile. The HomeDropper then drops the
// undesired home.
class HomeReconciler {
 public:
  HomeReconciler(const VolumeCopies& copies, const WritePressure& pressure,
                 StateCommitter& committer)
      : copies_(copies),
        volume_(copies.volume),
        runs_(copies.runs),
        pressure_(pressure),
        committer_(committer) {}

  // Never completes. Recovery decides when it may start.
  Task<> RunLoop();

 private:
  struct CopyState {
    bool is_active = false;
    Duration retry_delay{};
    TimePoint retry_time;
  };

  // Invalidates the homes of removed nodes, drops the unneeded unreadable ones, and sorts the rest.
  void NormalizeHomes(size_t run_index);
  bool IsNeededForTwoRacks(size_t run_index, const Home& home) const;
  // Returns true if a desired home is missing.
  bool StartCopies();
  bool CanStartCopy(const Run& run, const DiskStatus& target) const;
  Task<> BuildHome(size_t run_index, DiskStatus& target);
  // Fails without adding a home if `target` has a leaving mark.
  Task<Result<>> AddAndFillHome(size_t run_index, DiskStatus& target);
  Task<Result<>> CopyRun(size_t run_index, HomeWriter& writer);

  const VolumeCopies& copies_;
  VolumeContext& volume_;
  RunTable& runs_;
  const WritePressure& pressure_;
  StateCommitter& committer_;
  HomeDropper dropper_{volume_, runs_, committer_};
  std::map<size_t, CopyState> copy_states_;  // By run index.
  std::set<DiskId> active_targets_;
  TaskScope tasks_;
};

}  // namespace spindown::manager
