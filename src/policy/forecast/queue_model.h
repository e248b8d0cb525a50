#pragma once

#include "base/config/policy_config.h"
#include "base/device_info.h"

namespace spindown {

// Returns the latency target, or the lowest one that a lightly loaded disk meets if that is higher.
// No number of spinning disks shortens a seek, so the policy plans for this latency.
Duration GetPlannedLatency(const AccessCosts& access, const PolicyConfig& policy);

// Returns the random reads per second that one disk serves within the planned latency, according to
// an M/G/1 model. Infinite for a disk without mechanics.
double GetMaxReadRate(const AccessCosts& access, const PolicyConfig& policy);

}  // namespace spindown
