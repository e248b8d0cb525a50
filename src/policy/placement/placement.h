#pragma once

#include <span>
#include <vector>

#include "policy/placement/space_map.h"

namespace spindown {

// See RunPlacer.
Result<std::vector<RunPlacement>> PlaceNewRuns(const ClusterModel& model,
                                               const VolumeRecord& volume, SpaceMap& space);

// Returns moves for the homes on `lost_disks` and on evacuating nodes, as far as there is space.
std::vector<HomeMove> PlanReplacements(const ClusterModel& model,
                                       std::span<const DiskId> lost_disks, SpaceMap& space);

}  // namespace spindown
