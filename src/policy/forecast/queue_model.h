#pragma once

#include "base/config/policy_config.h"
#include "device/disk_profile.h"

namespace spindown {

// Returns the random reads per second that one disk serves within the latency target, according to
// an M/G/1 model. Infinite for a disk without mechanics.
double GetMaxReadRate(const DiskProfile& profile, const PolicyConfig& policy);

}  // namespace spindown
