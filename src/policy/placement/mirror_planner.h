#pragma once

#include <vector>

#include "policy/placement/disk_load.h"

namespace spindown {

// Appends moves that bring the second homes of congested runs to disks that spin anyway. A burst
// ends before another server has booted, and one run cannot be spread over several disks.
void PlanMirrorMoves(const ClusterModel& model, const SpaceMap& space, ClusterLoad& cluster,
                     std::vector<HomeMove>& moves);

}  // namespace spindown
