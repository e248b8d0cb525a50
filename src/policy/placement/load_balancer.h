#pragma once

#include <vector>

#include "policy/placement/disk_load.h"
#include "policy/placement/layout_cost.h"

namespace spindown {

// Appends moves that spread the first homes of busy volumes over more disks, so that
// one spinning copy holds the latency target. Returns true if an overloaded disk has a move.
bool PlanSpreadingMoves(const ClusterModel& model, const SpaceMap& space, const DiskTiers& tiers,
                        ClusterLoad& cluster, std::vector<HomeMove>& moves);

}  // namespace spindown
