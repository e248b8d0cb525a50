#pragma once

#include <deque>
#include <map>
#include <span>
#include <string_view>
#include <tuple>
#include <vector>

#include "controller/election/leader_store.h"
#include "controller/membership/link_table.h"
#include "controller/state/cluster_state.h"
#include "controller/state/leader_environment.h"
#include "controller/state/planner.h"
#include "controller/state/power_limits.h"
#include "controller/telemetry/event_log.h"
#include "metadata/epoch_change_record.h"

namespace spindown {

class ManagerRouter;

// Moves each volume's manager to the planned node by writing a new EpochRecord, in batches. It
// bounds the number of concurrent recoveries and the rate of handovers. A failover whose plan is
// late goes to the running node with the fewest managers.
class ManagerAssigner {
 public:
  ManagerAssigner(const LeaderEnvironment& environment, LeaderStore& store, EventLog& events,
                  ClusterState& cluster, const Planner& planner, const PowerLimits& limits,
                  const LinkTable& links)
      : environment_(environment),
        store_(store),
        events_(events),
        cluster_(cluster),
        planner_(planner),
        limits_(limits),
        links_(links) {}

  // Visits the volumes that have changed or still wait, and all only after a change of a node.
  void AssignManagers();
  // Held while epochs are written. Deleting a volume takes it, so that no epoch outlives a volume.
  Semaphore& epoch_mutex() { return epoch_mutex_; }

 private:
  struct Assignment {
    EpochRecord epoch;
    bool is_failover = false;
    std::string_view cause;
    bool is_unplanned = false;
  };
  struct AssignmentHistory {
    TimePoint time;
    uint32_t stop_count = 0;  // Consecutive epochs whose manager stopped soon after its start.
    uint64_t started_plan_count = 0;  // These plans do not know of the assignment.
  };
  // The state of one call of SelectAssignments.
  struct Round {
    ManagerRouter& router;
    std::vector<Assignment> assignments;
    std::map<NodeId, uint32_t> added_counts;  // Of the unplanned assignments.
  };

  // Both return an empty cause if the volume keeps its epoch.
  std::string_view FindFailoverCause(const VolumeEntry& volume) const;
  std::string_view AdmitHandover(const VolumeEntry& volume, NodeId target);
  bool IsHandoverPremature(const VolumeEntry& volume, const NodeEntry& target) const;
  bool WouldHandoverStallWrites(const VolumeEntry& volume) const;
  size_t CountRecoveries();
  void UpdatePendingVolumes();
  uint32_t CountRemainingHandovers();
  void ResumeHandovers();
  std::vector<Assignment> SelectAssignments();
  bool IsManagerHealthy(const VolumeEntry& volume) const;
  bool IsPlanLate(const VolumeEntry& volume) const;
  NodeId SelectUnplannedManager(Round& round) const;
  // Returns false if the volume has the manager that it should have, or joins `queued_handovers_`.
  bool SelectAssignment(const VolumeEntry& volume, Round& round);
  Task<> CommitAssignments(std::vector<Assignment> assignments);
  // Shortens `assignments` to those that fit into the transaction.
  Transaction BuildTransaction(std::span<const Assignment>& assignments);
  Task<Result<Revision>> WriteEpochs(Transaction transaction);
  void RecordAssignment(const Assignment& assignment);
  Task<> RequestPlanLater();

  const LeaderEnvironment& environment_;
  LeaderStore& store_;
  EventLog& events_;
  ClusterState& cluster_;
  const Planner& planner_;
  const PowerLimits& limits_;
  const LinkTable& links_;
  // With `queued_handovers_`, includes every volume that needs a new epoch.
  VolumeIdSet& pending_volumes_ = cluster_.SubscribeToVolumes(VolumeChange::kPlan);
  VolumeIdSet queued_handovers_;  // They wait only for controller.handovers_per_second.
  // For each node with managers at the previous call: is it running, planned on, and in which boot.
  std::vector<std::tuple<bool, bool, BootId>> host_states_;
  bool had_link_reports_ = false;
  uint64_t routed_plan_count_ = 0;
  std::map<VolumeId, AssignmentHistory> recent_assignments_;
  TimePoint history_prune_time_;
  std::deque<std::pair<TimePoint, VolumeId>> recoveries_;  // By start time.
  TimePoint handover_window_end_;
  uint32_t window_handover_count_ = 0;
  bool has_deferred_assignments_ = false;
  EpochChangeRecord epoch_changes_{.term = store_.term()};
  Revision epoch_changes_revision_ = 0;  // 0 if unknown.
  Semaphore epoch_mutex_{1};
  TaskScope retry_timer_;
  TaskScope commits_;
};

}  // namespace spindown
