#pragma once

#include <string>

#include "fault_simulation/simulation_context.h"

namespace spindown::fault_simulation {

// Returns why the cluster has not converged, or an empty string if no node is failed and every
// volume serves, has all its homes on working disks, and has nothing left in the logs.
std::string FindConvergenceObstacle(SimulationContext& context);

// Completes once the leader no longer counts the copies of a destroyed machine, also if that was
// off and nothing needs it.
Task<> WaitUntilDestructionIsDetected(SimulationContext& context);

}  // namespace spindown::fault_simulation
