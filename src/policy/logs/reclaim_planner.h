#pragma once

#include "policy/cluster_model.h"

namespace spindown {

// Starts and ends reclaim turns, and raises the demand for their nodes. During its turn a disk
// spins and catches up with everything that was logged before the turn. Turns bound the age and
// size of off-loaded data. The disks of a server that is off take their turns together.
void PlanReclaimTurns(ClusterModel& model);

}  // namespace spindown
