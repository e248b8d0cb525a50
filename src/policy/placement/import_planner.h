#pragma once

#include <vector>

#include "policy/placement/space_map.h"

namespace spindown {

// Appends moves that stripe the unwritten runs ahead of each sustained writer, so that the backlog
// of an import is reclaimed by several disks, and by other disks than that of another import. Such
// a move copies nothing.
void PlanImportMoves(const ClusterModel& model, const SpaceMap& space,
                     std::vector<HomeMove>& moves);

}  // namespace spindown
