#pragma once

#include <vector>

#include "policy/placement/disk_load.h"

namespace spindown {

// Appends moves that spread the first homes of busy volumes over more disks, so that
// one spinning copy holds the latency target.
void PlanSpreadingMoves(const ClusterModel& model, const SpaceMap& space, ClusterLoad& cluster,
                        std::vector<HomeMove>& moves);

// Appends moves that pack the first homes of volumes that are awake around the clock onto few disks
// of the core nodes, and that bring other volumes that are often awake to the core. The other disks
// can then sleep, and the other nodes join the shed reserve.
void PlanConsolidatingMoves(ClusterModel& model, const SpaceMap& space, ClusterLoad& cluster,
                            std::vector<HomeMove>& moves);

}  // namespace spindown
