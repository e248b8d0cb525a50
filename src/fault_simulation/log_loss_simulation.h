#pragma once

#include "fault_simulation/simulation_context.h"

namespace spindown::fault_simulation {

// Writes a volume and takes snapshots of it, until the members of its log pairs lose records. It
// then runs `volume accept-loss`, and requires that each snapshot is either exact, or was named by
// the refusal of that command and is lost. The fault exceeds the fault model of the other checkers,
// so `context` must be a fresh one.
Task<> SimulateLogLoss(SimulationContext& context);

}  // namespace spindown::fault_simulation
