#pragma once

#include <vector>

#include "fault_simulation/fault_state.h"

namespace spindown::fault_simulation {

// Kills, pauses, power cuts and clock jumps.
std::vector<FaultType> ListProcessFaults();

}  // namespace spindown::fault_simulation
