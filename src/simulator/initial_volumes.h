#pragma once

#include <optional>
#include <span>

#include "simulator/cluster/simulated_cluster.h"
#include "workload/workload.h"

namespace spindown {

// Executes PlanVolumeSetup on a new cluster. The volumes are preallocated.
Task<Result<>> CreateInitialVolumes(SimulatedCluster& cluster,
                                    std::span<const WorkloadVolume> volumes,
                                    std::optional<uint64_t> aging_seed);

}  // namespace spindown
