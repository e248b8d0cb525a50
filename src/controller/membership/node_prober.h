#pragma once

#include "controller/state/cluster_state.h"
#include "rpc/control_messages.h"
#include "rpc/rpc.h"

namespace spindown {

// Sends the heartbeat requests of one term.
class NodeProber {
 public:
  NodeProber(const Clock& clock, Network& network, uint64_t term)
      : clock_(clock), network_(network), term_(term) {}

  // Asks `node` for a heartbeat with a report. The result also shows whether its process is alive.
  PendingCall<EmptyResponse> RequestHeartbeat(const NodeEntry& node, bool needs_activity = false) {
    constexpr Duration kTimeout = 1s;
    const RequestHeartbeatRequest request{term_, network_.GetLocalAddress(), GetLeaderTime(),
                                          needs_activity};
    return CallPeer(network_, node.peer, request, kTimeout);
  }
  LeaderTime GetLeaderTime() const { return {term_, clock_.GetTime().time_since_epoch()}; }

 private:
  const Clock& clock_;
  Network& network_;
  uint64_t term_;
};

}  // namespace spindown
