#pragma once

#include <algorithm>
#include <ranges>
#include <vector>

#include "controller/state/cluster_state.h"

namespace spindown {

// True if `node` had lost power before `shed`, and has not returned. Only a heartbeat, or a BMC
// that reports kOn, is a return; a maintenance, a removal or an accepted power-on is not.
inline bool IsInOutage(const OutageShed& shed, const NodeEntry& node) {
  if (!std::ranges::binary_search(shed.failed_nodes, node.id())) return false;
  if (node.record().is_removed) return true;
  if (node.reading && !node.is_bmc_silent && node.reading->power_state == BmcPowerState::kOn) {
    return false;
  }
  return node.power_state() == NodePowerState::kFailed ||
         node.power_state() == NodePowerState::kBooting || node.IsStoppedForMaintenance() ||
         node.lifecycle.heartbeat_boot_id() == 0;
}

inline std::vector<NodeId> ListNodesInOutage(const OutageShed& shed, const ClusterState& cluster) {
  std::vector<NodeId> nodes;
  for (const auto& [id, node] : cluster.nodes()) {
    if (IsInOutage(shed, node)) nodes.push_back(id);
  }
  return nodes;
}

// Returns how many of the servers outside the outage may be powered.
inline uint32_t GetOutageLimit(const OutageShed& shed, const ClusterState& cluster) {
  return shed.GetMachineLimit(ListNodesInOutage(shed, cluster).size());
}

inline uint32_t CountPoweredOutsideOutage(const OutageShed& shed, const ClusterState& cluster) {
  return std::ranges::count_if(cluster.nodes() | std::views::values, [&](const NodeEntry& node) {
    return cluster.IsPowered(node) && !IsInOutage(shed, node);
  });
}

}  // namespace spindown
