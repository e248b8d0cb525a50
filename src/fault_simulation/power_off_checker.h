#pragma once

#include <map>
#include <set>

#include "fault_simulation/durability_checker.h"
#include "fault_simulation/simulation_context.h"

namespace spindown::fault_simulation {

// Checks promise P3 whenever the cluster itself ends a node process.
class PowerOffChecker {
 public:
  PowerOffChecker(SimulationContext& context, DurabilityChecker& durability);

  // Call it after each event.
  void ObservePlan();

 private:
  Task<> SampleCluster();
  void UpdateAwakeDurations(Duration elapsed);
  void CheckProcessEnd(SimulatedServer& server, ProcessEndCause cause);
  void CheckGracefulRestart(const NodeRecord& node);
  void CheckNoStreamRemains(NodeId node);
  void CheckAwakeVolumesKeepAHome(NodeId node);

  SimulationContext& context_;
  DurabilityChecker& durability_;
  std::map<VolumeId, Duration> awake_durations_;  // Uninterrupted, in the leader's plan.
  std::map<NodeId, Duration> serving_durations_;
  Revision observed_revision_ = 0;
  std::set<NodeId> removed_nodes_;  // Each was checked at its removal.
  bool has_draining_node_ = false;
  TaskScope tasks_;
};

}  // namespace spindown::fault_simulation
