#pragma once

#include <vector>

#include "fault_simulation/fault_state.h"

namespace spindown::fault_simulation {

// Partitions, lost and delayed messages, and outages of the metadata store and of BMCs.
std::vector<FaultType> ListNetworkFaults();

}  // namespace spindown::fault_simulation
