#pragma once

#include <vector>

#include "policy/placement/disk_load.h"

namespace spindown {

// Returns moves of first homes that separate the hot runs of `node` from its cold ones, and that
// repay their energy within `horizon`. Whole volumes may go to `target_nodes`; single runs stay on
// `node`. Each move fits once the earlier moves of its two disks have ended.
std::vector<HomeMove> SearchConsolidation(const ClusterModel& model, const SpaceMap& space,
                                          const ClusterLoad& load, NodeId node,
                                          std::span<const NodeId> target_nodes, Duration horizon);

}  // namespace spindown
