#pragma once

#include "fault_simulation/simulation_context.h"

namespace spindown::fault_simulation {

// Starts random commands in `commands` until the task is cancelled: sleep, wake, sheds, caps,
// emergencies, and changes of nodes, disks, volumes and the policy.
Task<> SendOperatorCommands(SimulationContext& context, TaskScope& commands);

// Ends caps, emergencies, drains and disk retirements. Retries until every command has succeeded.
Task<> RestoreCluster(SimulationContext& context);

// Likewise for `node remove`, if the damaged machine never returns.
Task<> RemoveDestroyedMachine(SimulationContext& context);

// Runs until cancelled. A recovery needs an operator if one member of an open log pair has
// restarted and the other never returns, and a cold start needs one if a whole rack never returns.
// This declares those nodes destroyed.
Task<> DeclareAwaitedMembersLost(SimulationContext& context);

// After a restore without the damaged machine's journal, runs `unlisted discard` for the log
// records of streams that only this journal listed. The history checker detects a loss of
// acknowledged ones.
Task<> DiscardUnlistedLogRecords(SimulationContext& context);

}  // namespace spindown::fault_simulation
