#pragma once

#include "policy/cluster_model.h"

namespace spindown {

// Demands the nodes that the volumes need.
HomeDemands PlanNodeDemands(const ClusterModel& model);

}  // namespace spindown
