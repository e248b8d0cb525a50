#pragma once

#include <set>

#include "controller/membership/node_prober.h"
#include "controller/power/power_meter.h"

namespace spindown {

// Shuts down the host of a node that has committed kOff and exited, if it has a standard BMC. The
// node therefore needs no privilege. A host that ignores the request is forced off.
class HostShutdown {
 public:
  HostShutdown(const LeaderEnvironment& environment, EventLog& events, ClusterState& cluster,
               NodeProber& prober, PowerMeter& meter)
      : environment_(environment),
        events_(events),
        cluster_(cluster),
        prober_(prober),
        meter_(meter) {}

  void ApplyPlan();

 private:
  Task<> ShutDownHost(NodeEntry& node);
  Task<bool> HasNodeExited(const NodeEntry& node, ResetType type);
  // Sends nothing unless HasNodeExited is true.
  Task<Result<>> SendCommand(NodeEntry& node, ResetType type);

  const LeaderEnvironment& environment_;
  EventLog& events_;
  ClusterState& cluster_;
  NodeProber& prober_;
  PowerMeter& meter_;
  std::set<NodeId> active_nodes_;
  TaskScope tasks_;
};

}  // namespace spindown
