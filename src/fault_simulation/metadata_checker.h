#pragma once

#include <map>
#include <set>
#include <tuple>

#include "fault_simulation/simulation_context.h"
#include "metadata/epoch_change_record.h"

namespace spindown::fault_simulation {

// Checks the invariants of the metadata store: a volume's epoch and counters never decrease, seals
// are immutable, IDs are not reused, and the members of a log pair are on different machines.
class MetadataChecker {
 public:
  explicit MetadataChecker(SimulationContext& context) : context_(context) {}

  // Call it after each event.
  void CheckChanges();

 private:
  void CheckEpoch(const EpochRecord& previous, const EpochRecord& current);
  void CheckVolumeState(const VolumeState& previous, const VolumeState& current);
  // Maintains `erased_homes` of the context.
  void RecordHomeStates(VolumeId volume, const RunState& run, bool is_restored);
  void CheckRun(const VolumeState& previous_state, size_t run_index, const RunState& run);
  void CheckStream(const VolumeState& previous_state, const StreamRecord& stream);
  void Require(bool condition, VolumeId volume, std::string_view invariant);

  SimulationContext& context_;
  Revision checked_revision_ = 0;
  bool has_declared_destruction_ = false;  // Stays set after the disk is replaced.
  std::map<VolumeId, EpochRecord> epochs_;
  EpochChangeRecord epoch_changes_;
  std::map<VolumeId, VolumeState> states_;
  // Outlasts a restore, which brings streams back without opening them.
  std::set<std::tuple<VolumeId, Epoch, StreamId>> opened_streams_;
  // The volume and index of each run that has lost its last readable home to `volume accept-loss`.
  std::set<std::pair<VolumeId, size_t>> abandoned_runs_;
};

}  // namespace spindown::fault_simulation
