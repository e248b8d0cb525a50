#pragma once

#include <map>
#include <vector>

#include "controller/membership/link_table.h"
#include "controller/state/planner.h"

namespace spindown {

// Replaces a planned manager that broken links keep from serving. Valid for one plan.
class ManagerRouter {
 public:
  ManagerRouter(const ClusterState& cluster, const Planner& planner, const LinkTable& links);

  // Returns the node with the fewest unreachable dependencies, preferably `planned_node`, and then
  // the current manager.
  NodeId SelectManager(const VolumeEntry& volume, NodeId planned_node);
  // Returns the weighted count of what a manager on `node` would need and could not reach:
  // gateways, the metadata store, a log pair, the homes of a run and the members of a stream.
  size_t CountUnreachableDependencies(const VolumeEntry& volume, NodeId node) const {
    return CountUnreachableDependencies(volume, node, ListGateways(volume));
  }

 private:
  struct Gateway {
    const LinkTable::Report& report;
    std::set<FailureDomain> suspected_domains;
  };

  using Gateways = std::vector<const Gateway*>;

  // Returns those that have had `volume` open.
  Gateways ListGateways(const VolumeEntry& volume) const;
  size_t CountUnreachableDependencies(const VolumeEntry& volume, NodeId node,
                                      const Gateways& gateways) const;
  bool IsSuspected(const VolumeEntry& volume, const NodeEntry& node,
                   const Gateways& gateways) const;

  const ClusterState& cluster_;
  const Planner& planner_;
  const LinkTable& links_;
  std::vector<Gateway> gateways_;
  std::set<NodeId> nodes_without_log_pair_;
  std::map<NodeId, uint32_t> added_manager_counts_;
};

}  // namespace spindown
