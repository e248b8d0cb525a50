#pragma once

#include "fault_simulation/simulation_context.h"

namespace spindown::fault_simulation {

// Creates a volume, renames it, and creates another under the first name. It checks that a repeated
// creation finds its own volume, and that no export name from before the rename opens the second
// volume. It can be cancelled, and must not overlap with a restore of the metadata.
Task<> CheckRename(SimulationContext& context);

}  // namespace spindown::fault_simulation
