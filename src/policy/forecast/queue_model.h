#pragma once

#include "base/config/policy_config.h"
#include "base/device_info.h"

namespace spindown {

// Returns the random reads per second that one disk serves within the latency target, according to
// an M/G/1 model. Infinite for a disk without mechanics.
double GetMaxReadRate(const AccessCosts& access, const PolicyConfig& policy);

}  // namespace spindown
