#pragma once

#include <vector>

#include "policy/placement/space_map.h"

namespace spindown {

// Returns a bounded batch of moves for the runs whose disks are all in one rack. If the other racks
// are full, it first moves homes of other runs from there into that rack.
std::vector<HomeMove> PlanRackSeparation(const ClusterModel& model, SpaceMap& space);

}  // namespace spindown
