#pragma once

#include <optional>

#include "controller/state/cluster_state.h"
#include "controller/state/leader_environment.h"
#include "controller/telemetry/event_log.h"

namespace spindown {

// Maintains NodeRecord::allows_same_rack_logs. It sets the flag on the nodes of a rack once every
// node outside that rack has failed, and clears it as soon as one of those runs again.
class RackMonitor {
 public:
  RackMonitor(const LeaderEnvironment& environment, EventLog& events, ClusterState& cluster)
      : environment_(environment), events_(events), cluster_(cluster) {}

  void UpdateNodeRecords();

 private:
  Task<> CommitFlag(const NodeEntry& node, bool allows_same_rack_logs);

  const LeaderEnvironment& environment_;
  EventLog& events_;
  ClusterState& cluster_;
  std::optional<TimePoint> outage_start_time_;  // Since then all racks but one have failed.
  TaskScope commits_;
};

}  // namespace spindown
