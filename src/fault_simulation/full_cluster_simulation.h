#pragma once

#include "fault_simulation/simulation_context.h"

namespace spindown::fault_simulation {

// Fills an empty cluster with thin volumes until writes are refused, while nodes and controllers
// restart. Each volume must equal an exact model, in which a refused write has no effect. Reclaim
// must complete, so every accepted write has space on every home. Trims must then return all
// space, both in the records and on the disks.
Task<> SimulateFullCluster(SimulationContext& context);

}  // namespace spindown::fault_simulation
