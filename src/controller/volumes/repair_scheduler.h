#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "controller/election/leader_store.h"
#include "controller/state/cluster_state.h"
#include "controller/state/leader_environment.h"
#include "controller/state/planner.h"
#include "controller/state/power_limits.h"
#include "controller/telemetry/event_log.h"
#include "controller/volumes/repair_delay.h"

namespace spindown {

// Tells the policy which disks are lost, and writes its moves to the VolumeRecords. The managers
// copy the data.
class RepairScheduler {
 public:
  RepairScheduler(const LeaderEnvironment& environment, EventLog& events, ClusterState& cluster,
                  Planner& planner, const PowerLimits& limits)
      : environment_(environment),
        events_(events),
        cluster_(cluster),
        planner_(planner),
        limits_(limits) {}

  void ApplyPlan();

 private:
  struct Partition {
    TimePoint start_time;  // Model time.
    // Stays set while the partition lasts, or the relief of the logs would revert the repair.
    bool has_pinned_logs = false;
  };
  // The state from before a call of PowerPolicy::PlanMoves.
  struct Baseline {
    uint64_t placement_count = 0;
    bool has_reservations = false;
    uint64_t replica_change_count = 0;
    std::set<DiskId> leaving_disks;
  };

  void UpdatePartitions();
  bool IsNodeLost(const NodeEntry& node) const;
  std::vector<DiskId> FindLostDisks() const;
  Task<> PlanMoves();
  bool IsTargetTaken(DiskId target, const Baseline& baseline,
                     SpaceAllocator::Reservation& reservation) const;
  // Requires moves of one volume.
  Task<> CommitMoves(std::span<const HomeMove> moves, const Baseline& baseline);

  const LeaderEnvironment& environment_;
  EventLog& events_;
  ClusterState& cluster_;
  Planner& planner_;
  const PowerLimits& limits_;
  RepairDelay delay_{environment_};
  std::map<NodeId, Partition> partitions_;  // See NodeObservation::is_partitioned.
  std::vector<DiskId> lost_disks_;
  uint64_t home_change_count_ = 0;
  size_t evacuating_count_ = 0;
  TimePoint earliest_time_;
  TimePoint latest_time_;
  std::optional<TimePoint> space_shortage_start_time_;  // Since then a repair has not fitted.
  TaskScope tasks_;
};

}  // namespace spindown
