#pragma once

#include <map>
#include <vector>

#include "simulator/cluster/simulated_cluster.h"

namespace spindown {

struct RepairOutcome {
  std::vector<NodeId> lost_nodes;  // Failed or removed.
  // The runs that lack a home and for which no disk of another server has space.
  std::map<VolumeId, std::vector<ByteRange>> unplaceable_runs;
  // The runs in one rack for which no other rack has space, or can get it by an eviction.
  std::map<VolumeId, std::vector<ByteRange>> inseparable_runs;
};

// Waits until every other run has all its homes, in two racks, or until the repair has made no
// progress for 30 minutes beyond controller.repair_delay_seconds.
Task<RepairOutcome> WaitForRepairs(SimulatedCluster& cluster);

}  // namespace spindown
