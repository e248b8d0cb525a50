#pragma once

#include "policy/cluster_model.h"

namespace spindown {

// Sets NodeModel::is_rotation_slot. Under a cap, the nodes that serve no volume are rotation slots.
// Once the logs begin to fill, there is always one: if need be, the serving node with the fewest
// reads. Two running nodes are always left for the logs.
void PlanRotationSlots(ClusterModel& model);

}  // namespace spindown
