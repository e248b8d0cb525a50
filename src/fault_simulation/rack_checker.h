#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <tuple>
#include <vector>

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
  // Values of `active_time_`.
  struct NodeHistory {
    std::optional<Duration> failure_time;  // It, or one of its disks, last counted as failed.
    std::optional<Duration> drain_time;
  };

  // A manager can act on a relaxed placement until it has applied a later one.
  struct ExemptionProgress {
    Revision record_revision = 0;        // Of the last VolumeRecord with the relaxed placement.
    std::set<Revision> state_revisions;  // Seen since the manager has applied a later record.
  };

  void ObserveLeader();
  void ObserveNodeRecord(const NodeRecord& node);
  bool IsRecent(std::optional<Duration> time) const;
  bool WasRecentlyUnusable(NodeId node);
  void CheckNodes();
  void CheckRelaxation(const std::string& rack, bool is_for_homes);
  void CheckPlacement(const VolumeRecord& volume);
  void CheckSingleHome(VolumeId volume, NodeId home_node);
  void CheckState(const VolumeState& state);
  void GrantExemption(const RunExemption& exemption);
  bool HasExemptionEnded(const RunExemption& exemption);

  SimulationContext& context_;
  Revision checked_revision_ = 0;
  TimePoint checked_time_;
  Duration active_time_{};  // Omits outages of the store, which delay a decided relaxation.
  bool has_destroyed_disk_ = false;  // As declared by the operator.
  std::map<NodeId, NodeHistory> histories_;
  // As of `checked_revision_`.
  std::map<NodeId, bool> is_node_relaxed_;
  // The `rack` of the RunExemption that a placement needs, by volume and run index.
  std::map<std::pair<VolumeId, size_t>, std::optional<std::string>> placement_racks_;
  std::map<RunExemption, ExemptionProgress> exemption_progress_;  // Includes ended exemptions.
  std::vector<NodeId> joined_nodes_;  // Known to the leader, and not removed.
  // The labels that all of those once had. Managers learn of a second rack only with a delay.
  std::set<std::string> sole_racks_;
  // Outlasts a restore, which can bring a stream back after the end of its relaxation.
  std::set<std::tuple<VolumeId, Epoch, StreamId>> opened_streams_;
};

// True if `nodes`, which hold the sector at `offset`, span two racks. Also true while its run is
// exempt in their rack, or `volume` lists a stream within that rack.
bool MeetsRackConstraint(SimulationContext& context, VolumeId volume, uint64_t offset,
                         std::span<const NodeId> nodes);

// Each list has a node once for each of its working devices that can store such data.
struct UsableNodes {
  std::vector<NodeId> for_homes;  // Omits log devices.
  std::vector<NodeId> for_streams;
};
UsableNodes ListUsableNodes(const ClusterObservation& cluster);

// Describes a run or stream that is in one rack although another has a working device that can
// store it. Empty if there is none. Requires a leader.
std::string FindSingleRackData(SimulationContext& context);

}  // namespace spindown::fault_simulation
