#pragma once

#include <vector>

#include "fault_simulation/fault_state.h"

namespace spindown::fault_simulation {

// Corruption, rollback, failure and loss of disks, on one machine at a time.
std::vector<FaultType> ListStorageFaults();

}  // namespace spindown::fault_simulation
