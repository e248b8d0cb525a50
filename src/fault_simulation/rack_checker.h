#pragma once

#include <map>
#include <set>
#include <span>
#include <string>

#include "fault_simulation/simulation_context.h"

namespace spindown::fault_simulation {

// Checks that the stored log pairs, placements and homes span two racks, unless the leader was
// entitled to relax that. It uses the servers' labels, and not the product's FailureDomainMap.
class RackChecker {
 public:
  explicit RackChecker(SimulationContext& context) : context_(context) {}

  // Call it after each event.
  void CheckChanges();

 private:
  void ObserveLeader();
  void CheckNodes();
  void CheckRelaxation(const std::string& rack, std::string_view subject);
  void CheckPlacement(const VolumeRecord& volume);
  void CheckSingleHome(VolumeId volume, NodeId home_node);
  void CheckState(const VolumeState& state);

  SimulationContext& context_;
  Revision checked_revision_ = 0;
  bool has_destroyed_disk_ = false;  // As declared by the operator.
  std::set<NodeId> unusable_nodes_;   // The node, or a disk of it, has ever failed or been drained.
  std::vector<NodeId> joined_nodes_;  // Known to the leader, and not removed.
  // The labels that all of those once had. Managers learn of a second rack only with a delay.
  std::set<std::string> sole_racks_;
  std::map<VolumeId, std::vector<StreamRecord>> streams_;
};

// True if `nodes` span two racks, or their rack is in SimulationContext::relaxed_racks.
bool MeetsRackConstraint(SimulationContext& context, std::span<const NodeId> nodes);

// Describes a run or stream that is in one rack although another has a working disk. Empty if
// there is none. Requires a leader.
std::string FindSingleRackData(SimulationContext& context);

}  // namespace spindown::fault_simulation
