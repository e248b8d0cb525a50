#pragma once

#include <map>

#include "fault_simulation/simulation_context.h"

namespace spindown::fault_simulation {

// Checks the invariants of "Thin volumes" in docs/design/protocol.md on the metadata store: the
// used chunks of a run fit its reservation, and a reservation grows only within the capacity of its
// disks.
class ReservationChecker {
 public:
  explicit ReservationChecker(SimulationContext& context) : context_(context) {}

  // Call it after each event.
  void CheckChanges();

 private:
  void CheckUsedChunks(const VolumeRecord& volume);

  SimulationContext& context_;
  Revision checked_revision_ = 0;
  std::map<std::pair<VolumeId, size_t>, uint64_t> reserved_sizes_;  // By volume and run index.
};

}  // namespace spindown::fault_simulation
