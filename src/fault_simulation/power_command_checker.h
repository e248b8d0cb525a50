#pragma once

#include "fault_simulation/simulation_context.h"

namespace spindown::fault_simulation {

// Runs and ends one cap or emergency, and compares its result with the servers' real power states.
// It can pause the leader, and resume it afterwards. Requires that no other fault is active.
// Returns soon after the servers have booted again, so that their BMCs may lag in the next call.
Task<> CheckPowerCommand(SimulationContext& context);

}  // namespace spindown::fault_simulation
