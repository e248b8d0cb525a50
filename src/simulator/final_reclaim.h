#pragma once

#include "simulator/cluster/simulated_cluster.h"

namespace spindown {

// The bytes that repairs and migrations have yet to copy. Concurrent copies share their disks, so
// hours can pass in which none of them completes.
uint64_t SumRemainingCopyBytes(const ClusterObservation& cluster);

// Reclaims every logged record to every home. Returns 0, or the bytes that remain off-loaded after
// 30 minutes without progress of reclaim or of a copy, such as when a lost home has no replacement.
Task<uint64_t> ReclaimEverything(SimulatedCluster& cluster);

}  // namespace spindown
