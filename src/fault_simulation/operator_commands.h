#pragma once

#include "fault_simulation/simulation_context.h"

namespace spindown::fault_simulation {

// Sends random commands to the leader, without awaiting them, until the task is cancelled: sleep,
// wake, sheds, caps, emergencies, node and volume changes, and changes of the policy.
Task<> SendOperatorCommands(SimulationContext& context);

// Does what an operator does after an incident: ends caps, emergencies and drains, and replaces the
// damaged machine if `is_machine_destroyed`. Retries until every command has succeeded.
Task<> RestoreCluster(SimulationContext& context, bool is_machine_destroyed);

// Runs until cancelled, and clears late caps. A recovery needs an operator if one member of an open
// log pair has restarted and the other never returns. This sends `disk replace` for a failed disk
// in exactly that case.
Task<> SuperviseRecovery(SimulationContext& context);

}  // namespace spindown::fault_simulation
