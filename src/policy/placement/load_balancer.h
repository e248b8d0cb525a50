#pragma once

#include <vector>

#include "policy/placement/disk_load.h"

namespace spindown {

// Appends moves that spread the first homes of busy volumes over more disks, so that
// one spinning copy holds the latency target.
void PlanSpreadingMoves(const ClusterModel& model, const SpaceMap& space, ClusterLoad& cluster,
                        std::vector<HomeMove>& moves);

}  // namespace spindown
