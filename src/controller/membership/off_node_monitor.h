#pragma once

#include <map>
#include <optional>

#include "controller/membership/history_gate.h"
#include "controller/state/cluster_state.h"
#include "controller/state/leader_environment.h"
#include "controller/state/power_limits.h"
#include "controller/telemetry/event_log.h"

namespace spindown {

// Finds servers that have died while they were off, and so send no heartbeat that could be missed.
//
// Such a server is lost once its BMC has been silent, or its boots have failed, for
// controller.repair_delay_seconds. After controller.off_check_interval_seconds it boots once, since
// a BMC can outlive its server and its disks. The findings are stored in NodeRecord::off_state, so
// they survive a change of the leader.
class OffNodeMonitor {
 public:
  OffNodeMonitor(const LeaderEnvironment& environment, EventLog& events, ClusterState& cluster,
                 const PowerLimits& limits, const HistoryGate& history)
      : environment_(environment),
        events_(events),
        cluster_(cluster),
        limits_(limits),
        history_(history) {}

  // Never completes. Applies the stored findings before it first suspends.
  Task<> RunLoop();

 private:
  void LoadFailedDisks();
  void UpdateSuspicions();
  // Sets NodeObservation::is_check_due, on a few nodes at a time.
  void ScheduleChecks();
  Task<> StoreOffState(NodeEntry& node);
  OffState BuildOffState(const NodeEntry& node) const;
  // In model time.
  Duration GetOffDuration(const NodeEntry& node) const;
  bool IsOverdue(const NodeEntry& node) const;

  // Times are model times of this term.
  struct OffPeriod {
    BootId boot_id = 0;
    TimePoint start_time;
    std::optional<TimePoint> suspicion_time;
  };

  const LeaderEnvironment& environment_;
  EventLog& events_;
  ClusterState& cluster_;
  const PowerLimits& limits_;
  const HistoryGate& history_;
  std::map<NodeId, OffPeriod> periods_;  // Of the nodes that are off or have failed to boot.
};

}  // namespace spindown
