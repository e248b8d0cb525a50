#pragma once

#include <map>
#include <optional>

#include "controller/state/cluster_state.h"
#include "metadata/copy_rule.h"
#include "metadata/slow_units_record.h"
#include "policy/power_policy.h"

namespace spindown {

// Finds the nodes and disks that work, but are persistently slower than their peers. It is the only
// writer of NodeObservation::is_slow and `slow_disk_indexes`, which affect speed and never safety.
// See docs/design/failure-detection.md.
//
// Invariants, which keep slowness from starting work that causes more slowness:
// - A unit becomes slow only while few samples of its peers are late.
// - At most controller.max_slow_percent of the nodes, and of the disks, are slow at once.
// - A running unit stays slow for a hold time. So the previous bound also limits the rate of moves
//   if slowness follows the duties from unit to unit.
// - A node that is late only at times becomes slow after its delays have outweighed the handovers
//   that follow. Such nodes take at most half of the bound.
// - The slow units are stored, so an election moves no duty.
class OutlierDetector {
 public:
  OutlierDetector(const LeaderEnvironment& environment, LeaderStore& store, EventLog& events,
                  ClusterState& cluster)
      : environment_(environment), store_(store), events_(events), cluster_(cluster) {}

  // Marks the slow units of the previous term, whose hold times start again. Requires the nodes.
  Task<Result<>> Load();
  // Marks the node or its disks as slow. It visits other nodes only after late samples.
  // `plan` is that of the node, or null.
  void HandleHeartbeat(const HeartbeatRequest& request, const NodePlan* plan);
  // Unmarks the units that have recovered or stopped. Call before each plan.
  void Update();

 private:
  struct NodeSamples {
    BootId boot_id = 0;
    Duration last_delay{};
    LatenessHistory lateness;
    // The cumulative sum of its late samples minus the tolerated share of all samples. It stays
    // between 0 and the count that repays a handover.
    double excess_late_count = 0;
  };

  // Of the units of one kind.
  struct PeerTotals {
    uint64_t unit_count = 0;
    uint64_t slow_unit_count = 0;
    // Of the running units that are not slow.
    uint64_t sampled_unit_count = 0;
    uint64_t sample_count = 0;
    uint64_t late_sample_count = 0;

    void AddSamples(const LatenessHistory& lateness);
  };

  struct Summary {
    TimePoint time;
    Duration peer_delay{};
    PeerTotals nodes;
    PeerTotals disks;
    // What the totals include for each unit that is persistently late.
    std::map<StorageUnit, LatenessHistory> candidates;
  };

  // Times are model time.
  struct Episode {
    TimePoint start_time;
    Duration hold_time{};
    TimePoint end_time;
  };

  LatenessHistory GetLateness(StorageUnit unit) const;
  // The result is at most a second old.
  Summary& GetSummary();
  void EvaluateUnit(StorageUnit unit);
  void StartEpisode(StorageUnit unit, std::string reason);
  // Returns why `unit` is no longer slow, or null.
  const char* FindEndReason(StorageUnit unit, const Episode& episode) const;
  void MarkUnit(StorageUnit unit, bool is_slow);
  void PublishState(StorageUnit unit, bool is_slow, std::string reason);
  Task<> SaveSlowUnits();

  const LeaderEnvironment& environment_;
  LeaderStore& store_;
  EventLog& events_;
  ClusterState& cluster_;
  std::map<NodeId, NodeSamples> node_samples_;
  std::optional<Summary> summary_;
  std::map<StorageUnit, Episode> slow_units_;
  std::map<StorageUnit, Episode> ended_episodes_;  // The last one of each unit.
  bool has_unsaved_changes_ = false;
  TaskScope saves_;
};

}  // namespace spindown
