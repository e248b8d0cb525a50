#pragma once

#include <functional>
#include <set>

#include "controller/membership/node_prober.h"
#include "controller/state/cluster_state.h"
#include "controller/state/leader_environment.h"

namespace spindown {

// Marks a running node failed after controller.failure_timeout_ms without a heartbeat, or as soon
// as a node with an overdue heartbeat refuses a connection. A false suspicion costs only time.
// An OffNodeMonitor covers the nodes that are off.
class FailureDetector {
 public:
  FailureDetector(const LeaderEnvironment& environment, ClusterState& cluster, NodeProber& prober)
      : environment_(environment), cluster_(cluster), prober_(prober) {}

  // Completes when each node whose record says that it runs has reported or has been marked failed,
  // and continues detecting afterwards.
  // It waits longer for each further node while `should_wait_for_boots` returns true.
  Task<> Start(std::function<bool()> should_wait_for_boots);

 private:
  struct TermAnnouncement {
    std::set<NodeId> silent_nodes;
    TimePoint last_answer_time;
  };

  Task<> WaitForFirstReports(std::function<bool()> should_wait_for_boots);
  Task<> AnnounceTerm(const NodeEntry& node, TermAnnouncement& announcement);
  Task<> MonitorHeartbeats();
  Task<> ProbeNode(NodeEntry& node);
  Task<> ConfirmFailure(NodeEntry& node, const char* reason, bool is_timeout = true);

  const LeaderEnvironment& environment_;
  ClusterState& cluster_;
  NodeProber& prober_;
  std::set<NodeId> probed_nodes_;
  std::set<NodeId> confirming_nodes_;
  TaskScope tasks_;
};

}  // namespace spindown
