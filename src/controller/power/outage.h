#pragma once

#include <algorithm>
#include <ranges>

#include "controller/state/cluster_state.h"

namespace spindown {

// True if `node` has failed, or has sent no heartbeat in this term, and its BMC does not report
// kOn.
inline bool MayBeInOutage(const NodeEntry& node) {
  if (node.record().is_in_maintenance) return false;
  if (node.reading && !node.is_bmc_silent && node.reading->power_state == BmcPowerState::kOn) {
    return false;
  }
  return node.power_state() == NodePowerState::kFailed ||
         (node.is_running() && node.lifecycle.heartbeat_boot_id() == 0);
}

inline uint32_t CountNodesInOutage(const ClusterState& cluster) {
  return std::ranges::count_if(cluster.nodes() | std::views::values, MayBeInOutage);
}

}  // namespace spindown
