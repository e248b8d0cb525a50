#pragma once

#include <vector>

#include "policy/cluster_model.h"

namespace spindown {

// Raises the demand for the nodes that the volumes need, and selects the core nodes.
void PlanNodeDemands(ClusterModel& model);

// Powers enough further nodes for the shed reserve. Returns the nodes that can be shed now.
std::vector<NodeId> PlanShedReserve(ClusterModel& model);

}  // namespace spindown
