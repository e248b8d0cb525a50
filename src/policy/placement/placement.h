#pragma once

#include <vector>

#include "policy/placement/space_map.h"

namespace spindown {

// See RunPlacer.
Result<std::vector<RunPlacement>> PlaceNewRuns(const ClusterModel& model,
                                               const VolumeRecord& volume, SpaceMap& space);

}  // namespace spindown
