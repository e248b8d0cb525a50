#pragma once

#include "fault_simulation/simulation_context.h"

namespace spindown::fault_simulation {

// Starts random commands in `commands` until the task is cancelled: sleep, wake, sheds, caps,
// emergencies, and changes of nodes, disks, volumes and the policy.
Task<> SendOperatorCommands(SimulationContext& context, TaskScope& commands);

// Does what an operator does after an incident: ends caps, emergencies and drains, and removes the
// damaged machine if `is_machine_destroyed`. Retries until every command has succeeded.
Task<> RestoreCluster(SimulationContext& context, bool is_machine_destroyed);

// Runs until cancelled. A recovery needs an operator if one member of an open log pair has
// restarted and the other never returns. This sends `disk replace` for a failed disk in that case.
Task<> ReplaceAwaitedDisks(SimulationContext& context);

}  // namespace spindown::fault_simulation
