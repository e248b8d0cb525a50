#pragma once

#include "policy/cluster_model.h"

namespace spindown {

// Raises the demand for the nodes that the volumes need.
void PlanNodeDemands(ClusterModel& model);

}  // namespace spindown
