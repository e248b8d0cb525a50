#pragma once

#include <cstdint>

#include "controller/state/cluster_state.h"

namespace spindown {

struct ClusterCapacity {
  // Space for homes, without the nodes and disks that have failed or are being drained.
  uint64_t total_bytes = 0;
  // Space that all replicas of all volumes reserve.
  uint64_t placed_bytes = 0;
  uint64_t unlisted_bytes = 0;  // The part of `placed_bytes` in homes that no volume lists.
};

ClusterCapacity SumCapacity(const ClusterState& cluster);

}  // namespace spindown
