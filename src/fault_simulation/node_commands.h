#pragma once

// The operator's commands on nodes and disks. Like the CLI, they retry across leaders and only
// wait. Each is interrupted after a random time. What a command releases is destroyed at once.

#include "fault_simulation/simulation_context.h"

namespace spindown::fault_simulation {

// Each acts on one random unit, or concurrently on all that hold one run or one stream.
Task<> DrainNodes(SimulationContext& context, Leader& leader);
Task<> RemoveNodes(SimulationContext& context, Leader& leader);
Task<> ReplaceDisks(SimulationContext& context, Leader& leader);

// `node undrain` or `disk replace --done` of a random marked unit.
Task<> CancelRandomEvacuation(SimulationContext& context, Leader& leader);
Task<Result<>> CancelEvacuation(SimulationContext& context, Leader& leader, StorageUnit unit);

// --destroyed for the damaged machine if it never returns, or for its failed disk.
Task<> DeclareDamageDestroyed(SimulationContext& context, Leader& leader);
// `node restart`, `node power-cut`, or one step of `node rolling-restart`.
Task<> ResetNode(SimulationContext& context, Leader& leader);

}  // namespace spindown::fault_simulation
