#pragma once

#include <vector>

#include "policy/placement/space_map.h"

namespace spindown {

// Returns a bounded batch of moves off the disks whose thin runs have grown into their margin; see
// GetGrowthMargin. Without such a disk it visits no volume.
std::vector<HomeMove> PlanGrowthMoves(const ClusterModel& model, SpaceMap& space);

}  // namespace spindown
