#pragma once

#include <vector>

#include "fault_simulation/fault_state.h"

namespace spindown::fault_simulation {

// Processes that start on a copy of a node's directory, or on that of another node.
std::vector<FaultType> ListIdentityFaults();

}  // namespace spindown::fault_simulation
