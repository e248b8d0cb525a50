#pragma once

#include <string>

#include "policy/cluster_model.h"

namespace spindown {

// Marks nodes as capped until the planned ones meet the cap: first those whose loss leaves every
// awake volume a home, then the least active ones, whose volumes are put to sleep. A soft cap stops
// before it takes a home from a volume that is being read. Returns what prevents meeting the cap,
// or an empty string.
std::string ApplyPowerCap(ClusterModel& model);

}  // namespace spindown
