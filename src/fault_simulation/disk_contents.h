#pragma once

#include <functional>
#include <string_view>

#include "fault_simulation/simulation_context.h"
#include "runtime/virtual/virtual_storage.h"

namespace spindown::fault_simulation {

// Calls `visit(sector, is_log)` for each written, durable sector of the disks in `storage`. It
// interprets no index or table, so it also visits sectors whose space is free.
void VisitStoredSectors(const VirtualStorage& storage,
                        const std::function<void(std::string_view, bool)>& visit);

// Call it after files of `server` were erased or replaced. Tells the checkers which homes are gone.
void RecordStorageChange(SimulationContext& context, SimulatedServer& server);

}  // namespace spindown::fault_simulation
