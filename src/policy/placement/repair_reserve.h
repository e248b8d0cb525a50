#pragma once

#include <cstdint>

#include "base/config/policy_config.h"
#include "policy/observation.h"

namespace spindown {

// The free space that new volumes must leave: twice the capacity of the largest server. It is less
// in a small cluster, where that would be a large share of all space.
uint64_t ComputeRepairReserve(const PolicyConfig& config, const ClusterObservation& cluster);

}  // namespace spindown
