#pragma once

#include "policy/cluster_model.h"

namespace spindown {

// Starts and ends exchanges. If a hard cap has no free slot, one node at a time
// takes the slot of a busy node: when a read of it is about to time out, or when writes are delayed
// until it reclaims. The reads of the busy node wait meanwhile.
ExchangePlan PlanCapExchange(const ClusterModel& model);

}  // namespace spindown
