#pragma once

#include <vector>

#include "policy/placement/space_map.h"

namespace spindown {

// Appends moves that spread the homes of each volume with sustained short writes over more disks,
// until each disk can reclaim its share of them or has only one of the volume's runs.
void PlanWriteSpreadingMoves(const ClusterModel& model, const SpaceMap& space,
                             std::vector<HomeMove>& moves);

}  // namespace spindown
