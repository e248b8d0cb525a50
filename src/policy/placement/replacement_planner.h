#pragma once

#include <span>
#include <vector>

#include "policy/placement/space_map.h"

namespace spindown {

// Returns moves for the homes on `lost_disks` and on evacuating nodes, and for runs that lack a
// home, as far as there is space. A repair ends in one rack only if no other rack has space for any
// pending repair. A destroyed home for which there is no space at all gets a move without a target.
// A readable home that the run still has from an unfinished move is preferred to a new one,
// and an unfinished repair is reverted once the home that it replaces is usable again.
std::vector<HomeMove> PlanReplacements(const ClusterModel& model,
                                       std::span<const DiskId> lost_disks, SpaceMap& space);

}  // namespace spindown
