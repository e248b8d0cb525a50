#pragma once

#include <vector>

#include "policy/placement/space_map.h"

namespace spindown {

// Under `adaptive`, later homes spin only for an overload or for a catch-up of their whole
// node. Striping them thus costs little energy, and gives an overloaded volume every disk of that
// node.
bool ShouldStripeLaterHomes(const ClusterModel& model, const VolumeRecord& volume);

// See Placer::PlaceRuns. With `needs_powered_home`, first homes prefer the nodes planned on.
Result<std::vector<RunPlacement>> PlaceNewRuns(const ClusterModel& model,
                                               const VolumeRecord& volume, bool needs_powered_home,
                                               SpaceMap& space);

}  // namespace spindown
