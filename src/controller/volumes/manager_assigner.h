#pragma once

#include <map>
#include <span>
#include <string_view>
#include <vector>

#include "controller/election/leader_store.h"
#include "controller/membership/link_table.h"
#include "controller/state/cluster_state.h"
#include "controller/state/leader_environment.h"
#include "controller/state/planner.h"
#include "controller/state/power_limits.h"
#include "controller/telemetry/event_log.h"

namespace spindown {

// Moves each volume's manager to the planned node by writing a new EpochRecord, in batches. It
// bounds the number of concurrent recoveries and the rate of handovers.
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

  void ApplyPlan();
  // Held while epochs are written. Deleting a volume takes it, so that no epoch outlives a volume.
  Semaphore& epoch_mutex() { return epoch_mutex_; }

 private:
  struct Assignment {
    EpochRecord epoch;
    bool is_failover = false;
    std::string_view cause;
  };
  struct AssignmentHistory {
    TimePoint time;
    uint32_t stop_count = 0;  // Consecutive epochs whose manager stopped soon after its start.
  };

  // Both return an empty cause if the volume keeps its epoch.
  std::string_view FindFailoverCause(const VolumeEntry& volume) const;
  std::string_view AdmitHandover(const VolumeEntry& volume, NodeId target);
  bool IsHandoverPremature(const VolumeEntry& volume, const NodeEntry& target) const;
  bool WouldHandoverStallWrites(const VolumeEntry& volume) const;
  size_t CountRecoveries() const;
  std::vector<Assignment> SelectAssignments();
  Task<> CommitAssignments(std::vector<Assignment> assignments);
  Transaction BuildTransaction(std::span<const Assignment> assignments) const;
  void RecordAssignment(const Assignment& assignment);
  Task<> RequestPlanLater();

  const LeaderEnvironment& environment_;
  LeaderStore& store_;
  EventLog& events_;
  ClusterState& cluster_;
  const Planner& planner_;
  const PowerLimits& limits_;
  const LinkTable& links_;
  std::map<VolumeId, AssignmentHistory> recent_assignments_;
  TimePoint handover_window_end_;
  uint32_t window_handover_count_ = 0;
  bool has_deferred_assignments_ = false;
  Semaphore epoch_mutex_{1};
  TaskScope retry_timer_;
  TaskScope commits_;
};

}  // namespace spindown
