#pragma once

#include "controller/state/cluster_state.h"

namespace spindown {

// Checks that `reading`, from the BMC URL of `node`, describes the server of that node and of no
// other. Fails with kConflict and the cause if it may not. See docs/guides/hardware.md.
Result<> CheckBmcIdentity(const ClusterState& cluster, const NodeEntry& node,
                          const BmcReading& reading);

}  // namespace spindown
