#pragma once

#include "policy/cluster_model.h"

namespace spindown {

// Under a cap, the nodes that serve no volume are swappable. Once the logs begin to fill, or a long
// cap keeps the last home of some volume off, there is always one: if need be, the serving node
// with the fewest reads. Two running nodes are left for the logs, in separate racks.
SwapPlan PlanSwappableNodes(const ClusterModel& model);

}  // namespace spindown
