#pragma once

#include <set>

#include "controller/membership/off_node_monitor.h"
#include "controller/state/leader_context.h"

namespace spindown {

// Marks a running node failed after controller.failure_timeout_ms without a heartbeat, or as soon
// as a node with an overdue heartbeat refuses a connection. A false suspicion costs only time.
// An OffNodeMonitor covers the nodes that are off.
class FailureDetector {
 public:
  explicit FailureDetector(LeaderContext& context) : context_(context) {}

  // Completes when each node whose record says that it runs has reported or has been marked failed,
  // and continues detecting afterwards.
  Task<> Start();

 private:
  struct TermAnnouncement {
    std::set<NodeId> silent_nodes;
    TimePoint last_answer_time;
  };

  Task<> WaitForFirstReports();
  Task<> AnnounceTerm(const NodeEntry& node, TermAnnouncement& announcement);
  Task<> MonitorHeartbeats();
  Task<> ProbeNode(NodeEntry& node);
  Task<> ConfirmFailure(NodeEntry& node, const char* reason);

  LeaderContext& context_;
  OffNodeMonitor off_nodes_{context_};
  std::set<NodeId> probed_nodes_;
  std::set<NodeId> confirming_nodes_;
  TaskScope tasks_;
};

}  // namespace spindown
