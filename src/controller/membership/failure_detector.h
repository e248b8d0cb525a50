#pragma once

#include <functional>
#include <map>
#include <set>

#include "controller/membership/node_prober.h"
#include "controller/membership/recent_maximum.h"
#include "controller/state/cluster_state.h"
#include "controller/state/leader_environment.h"

namespace spindown {

// Marks a running node failed after controller.failure_timeout_ms without a heartbeat, or as soon
// as a node with an overdue heartbeat refuses a connection. A false suspicion costs only time.
// A shortage of CPU time, on the nodes or on the leader, shows as heartbeats that are late but
// arrive. It extends the timeout, so that it causes no failover. A node that falls silent while it
// and its peers have been punctual gets no extension.
// An OffNodeMonitor covers the nodes that are off.
class FailureDetector {
 public:
  FailureDetector(const LeaderEnvironment& environment, ClusterState& cluster, NodeProber& prober)
      : environment_(environment), cluster_(cluster), prober_(prober) {}

  // Completes when each node whose record says that it runs has reported or has been marked failed,
  // and continues detecting afterwards.
  // It waits longer for each further node while `should_wait_for_boots` returns true.
  Task<> Start(std::function<bool()> should_wait_for_boots);
  // The current timeout of `node`, from one to four times controller.failure_timeout_ms.
  Duration GetFailureTimeout(NodeId node) const;

 private:
  struct HeartbeatTiming {
    TimePoint heartbeat_time;
    BootId boot_id = 0;
    Duration lateness{};            // Of the awaited heartbeat, at the last check.
    RecentMaximum recent_lateness;  // Of those that have arrived.
  };

  struct TermAnnouncement {
    std::set<NodeId> silent_nodes;
    TimePoint last_answer_time;
  };

  Task<> WaitForFirstReports(std::function<bool()> should_wait_for_boots);
  Task<> AnnounceTerm(const NodeEntry& node, TermAnnouncement& announcement);
  Task<> MonitorHeartbeats();
  void UpdateLateness(TimePoint listening_since);
  Task<> ProbeNode(NodeEntry& node);
  Task<> ConfirmFailure(NodeEntry& node, const char* reason, bool is_timeout = true);

  const LeaderEnvironment& environment_;
  ClusterState& cluster_;
  NodeProber& prober_;
  std::map<NodeId, HeartbeatTiming> timings_;
  Duration common_lateness_{};  // That most running nodes share.
  std::set<NodeId> probed_nodes_;
  std::set<NodeId> confirming_nodes_;
  TaskScope tasks_;
};

}  // namespace spindown
