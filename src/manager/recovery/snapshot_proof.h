#pragma once

#include <vector>

#include "manager/recovery/home_selection.h"
#include "manager/state/run_table.h"

namespace spindown::manager {

// Decides which snapshots an accepted loss of log records cannot have changed. The proof is in
// journal/snapshots-after-a-loss.md. With D as the stored decided version, a snapshot is exact if:
//
// 1. Nothing that remains depends on a record of the snapshot store above D.
// 2. The store has each of its records up to D.
// 3. Each other run has each of its records up to the snapshot's version, which is at most D.
class SnapshotProof {
 public:
  // Requires a recovery that has applied no record. `lacks_stored_indexes` is false if the streams
  // have every index below their stored committed end, so that only their ends are unknown.
  SnapshotProof(const RunTable& runs, const VolumeState& stored_state, bool lacks_stored_indexes);

  // Call it for each log record that the recovery has found within a run.
  void AddRemainingRecord(ByteRange range, Version version);
  // Returns the sorted snapshot versions without a proof. `kept_homes` is parallel to the runs.
  std::vector<Version> ListUnprovenSnapshots(std::span<const KeptHome> kept_homes) const;

 private:
  // Returns the version up to which a run has each of its records, or 0.
  Version GetCompleteVersion(size_t run_index, const KeptHome& kept) const;

  const RunTable& runs_;
  const VolumeState& stored_state_;
  bool lacks_stored_indexes_;
  bool may_need_undecided_store_record_ = false;
  std::vector<Version> oldest_remaining_versions_;  // By run, above its lowest watermark.
};

}  // namespace spindown::manager
