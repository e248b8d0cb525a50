#pragma once

#include <map>

#include "controller/state/cluster_state.h"
#include "controller/state/leader_environment.h"
#include "metadata/failure_domain.h"

namespace spindown {

// Decides for how long the data of an absent node is not copied, because the node may return.
class RepairDelay {
 public:
  explicit RepairDelay(const LeaderEnvironment& environment) : environment_(environment) {}

  // Sets NodeEntry::has_repair_delay_passed of every node.
  void UpdateNodes(ClusterState& cluster);

 private:
  struct RackOutage {
    TimePoint start_time;
    TimePoint last_time;
  };

  void UpdateOutages(const ClusterState& cluster, const FailureDomainMap& domains);
  bool IsWithin(TimePoint start_time, Duration model_duration) const;

  const LeaderEnvironment& environment_;
  std::map<FailureDomain, RackOutage> outages_;
  std::map<NodeId, TimePoint> maintenance_times_;  // The delay starts again after a maintenance.
};

}  // namespace spindown
