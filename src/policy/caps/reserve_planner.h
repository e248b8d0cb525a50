#pragma once

#include <vector>

#include "policy/cluster_model.h"

namespace spindown {

// Powers enough further nodes for the shed reserve. Returns the nodes that can be shed now.
std::vector<NodeId> PlanShedReserve(ClusterModel& model);

}  // namespace spindown
