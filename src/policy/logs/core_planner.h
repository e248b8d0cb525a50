#pragma once

#include "policy/cluster_model.h"

namespace spindown {

// Selects the core nodes and the log hosts, and raises the demand for them.
void PlanCoreNodes(ClusterModel& model);

}  // namespace spindown
