#pragma once

#include <string>

#include "policy/cluster_model.h"

namespace spindown {

// Marks nodes as capped, in the order of CapLoss, until the others meet the cap. Volumes that lose
// their last powered home are put to sleep. A soft cap takes no home from a volume that is being
// read.
CapResult ApplyPowerCap(const ClusterModel& model);

// True if the nodes that are powered now exceed a hard cap.
bool IsHardCapExceeded(const ClusterModel& model);

}  // namespace spindown
