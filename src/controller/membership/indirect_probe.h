#pragma once

#include "controller/state/cluster_state.h"

namespace spindown {

// True if `node` answers a request that one of a few running nodes relays. A firewall can refuse
// the leader's connections on behalf of a node that runs.
Task<bool> IsReachableByPeers(Network& network, const ClusterState& cluster, const NodeEntry& node);

}  // namespace spindown
