#pragma once

#include "controller/state/cluster_state.h"

namespace spindown {

Result<> ValidateReplicaCount(uint32_t replica_count);

// Changes `record`, which is a copy of that of `volume`. For a lower count it removes a disk from
// each run, and the manager drops that home once the others are verified. For a higher one it only
// checks the space, and the policy then places the homes as in a repair. Fails with kNoSpace.
Result<> ChangeReplicaCount(const ClusterState& cluster, const VolumeEntry& volume,
                            uint32_t replica_count, VolumeRecord& record);

}  // namespace spindown
