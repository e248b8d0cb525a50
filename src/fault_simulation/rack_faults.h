#pragma once

#include <vector>

#include "fault_simulation/fault_state.h"

namespace spindown::fault_simulation {

// Partitions, power cuts and the permanent loss of whole racks. Empty for a cluster without labels.
std::vector<FaultType> ListRackFaults(const Scenario& scenario);

}  // namespace spindown::fault_simulation
