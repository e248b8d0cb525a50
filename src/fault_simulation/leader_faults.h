#pragma once

#include "fault_simulation/fault_state.h"

namespace spindown::fault_simulation {

// Pauses the leader in the first emergency of some seeds, and resumes it after a successor has
// ended that emergency. Reports a violation if it then resets a server. Completes at the latest
// when the injection stops.
Task<> PauseLeaderInEmergency(FaultState& state);

}  // namespace spindown::fault_simulation
