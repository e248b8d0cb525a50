#pragma once

#include "controller/state/planner.h"

namespace spindown {

// Runs the policy's placement on a copy of the cluster in which `marked_node` has replaced the
// record of its node. Fails with kNoSpace and the cause if a home could not leave a marked disk, or
// if a run would end up in one rack.
Result<> CheckEvacuationFits(const ClusterState& state, const Planner& planner,
                             const NodeRecord& marked_node);

}  // namespace spindown
