#pragma once

#include "simulator/cluster/simulated_cluster.h"

namespace spindown {

// Reclaims every logged record to every home. Returns 0, or the bytes that remain off-loaded after
// 30 minutes without progress, such as when a lost home has no replacement.
Task<uint64_t> ReclaimEverything(SimulatedCluster& cluster);

}  // namespace spindown
