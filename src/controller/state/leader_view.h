#pragma once

#include "controller/state/cluster_state.h"
#include "controller/state/leader_environment.h"
#include "controller/state/planner.h"
#include "controller/state/power_limits.h"

namespace spindown {

// The read-only inputs of the functions that derive the status of a node or a volume.
struct LeaderView {
  const LeaderEnvironment& environment;
  const ClusterState& cluster;
  const Planner& planner;
  const PowerLimits& limits;
};

}  // namespace spindown
