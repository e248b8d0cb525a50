#pragma once

#include <vector>

#include "policy/placement/space_map.h"

namespace spindown {

// A run needs two failure domains, so what one domain has free beyond all others together is
// unusable. Once the others are nearly full, this moves later homes into that domain, until the
// excess is at most one server. It empties one server after another. See journal/capacity.md.
std::vector<HomeMove> PlanRebalancingMoves(const ClusterModel& model, SpaceMap& space);

}  // namespace spindown
