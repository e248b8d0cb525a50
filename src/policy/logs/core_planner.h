#pragma once

#include "policy/cluster_model.h"

namespace spindown {

// Selects the core nodes and the log hosts, and raises the demand for them. The core is interleaved
// over the racks, and includes at least two of them.
CoreSelection PlanCoreNodes(const ClusterModel& model);

}  // namespace spindown
