#pragma once

#include <cstdint>

#include "base/config/policy_config.h"
#include "policy/observation.h"

namespace spindown {

// The free space that new volumes must leave: the capacity of the largest server. It is 0 in a
// small cluster, where it would be a large share of all space.
uint64_t ComputeRepairReserve(const PolicyConfig& config, const ClusterObservation& cluster);

}  // namespace spindown
