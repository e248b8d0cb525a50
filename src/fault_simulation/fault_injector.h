#pragma once

#include <vector>

#include "fault_simulation/fault_state.h"

namespace spindown::fault_simulation {

// Injects a random subset of the fault model, with overlapping faults of random durations.
class FaultInjector {
 public:
  FaultInjector(SimulationContext& context, ClientWorkload& workload);

  void Start() { schedule_.Spawn(RunSchedule()); }
  // Ends every fault except the permanent ones of the damaged machine.
  Task<> Stop();

 private:
  Task<> RunSchedule();
  Task<> WaitForMetadataChange();

  FaultState state_;
  std::vector<FaultType> fault_types_;  // Each as often as its weight.
  TaskScope faults_;
  TaskScope schedule_;
};

}  // namespace spindown::fault_simulation
