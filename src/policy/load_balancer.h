#pragma once

#include <vector>

#include "policy/space_map.h"

namespace spindown {

// Returns moves that spread the first homes of busy volumes over more disks of their server, so
// that one spinning copy holds the latency target. The moves stay within a server, which keeps it
// mirrored to one partner. Quiet runs move in the opposite direction to make room.
std::vector<HomeMove> PlanLoadMoves(const ClusterModel& model, const SpaceMap& space);

}  // namespace spindown
