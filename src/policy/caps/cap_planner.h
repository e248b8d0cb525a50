#pragma once

#include <string>

#include "policy/cluster_model.h"

namespace spindown {

// Marks nodes as capped, in the order of CapLoss, until the others meet the cap. Volumes that lose
// their last powered home are put to sleep. A soft cap takes no home from a volume that is being
// read. Returns what prevents meeting the cap, or an empty string.
std::string ApplyPowerCap(ClusterModel& model);

}  // namespace spindown
