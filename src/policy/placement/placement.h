#pragma once

#include <vector>

#include "policy/placement/space_map.h"

namespace spindown {

// Under `adaptive`, later homes spin only for an overload or for a catch-up of their whole
// node. Striping them thus costs little energy, and gives an overloaded volume every disk of that
// node.
bool ShouldStripeLaterHomes(const ClusterModel& model, const VolumeRecord& volume);

// See RunPlacer.
Result<std::vector<RunPlacement>> PlaceNewRuns(const ClusterModel& model,
                                               const VolumeRecord& volume, SpaceMap& space);

}  // namespace spindown
