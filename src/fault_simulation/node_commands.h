#pragma once

// The operator's commands on nodes and disks. Like the CLI, they retry across leaders and only
// wait. Each is interrupted after a random time. What a command releases is destroyed at once.

#include "deployment/api_client.h"
#include "fault_simulation/simulation_context.h"

namespace spindown::fault_simulation {

// Each acts on one random unit, or concurrently on all that hold one run or one stream.
Task<> DrainNodes(SimulationContext& context);
Task<> RemoveNodes(SimulationContext& context);
Task<> ReplaceDisks(SimulationContext& context);

// `node undrain` or `disk replace --done` of a random marked unit.
Task<> CancelRandomEvacuation(SimulationContext& context);
Task<Result<ApiJson>> CancelEvacuation(SimulationContext& context, StorageUnit unit);

// --destroyed for the damaged machine if it never returns, or for its failed disk.
Task<> DeclareDamageDestroyed(SimulationContext& context);
Task<Result<ApiJson>> DeclareDestroyed(SimulationContext& context, StorageUnit unit);

// `node restart`, `node power-cut`, or one step of `node rolling-restart`.
Task<> ResetNode(SimulationContext& context);

}  // namespace spindown::fault_simulation
