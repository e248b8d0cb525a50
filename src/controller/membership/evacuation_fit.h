#pragma once

#include <map>
#include <string>

#include "controller/state/planner.h"
#include "metadata/copy_rule.h"

namespace spindown {

// Runs the policy's placement on a copy of the cluster in which `marked_node` has replaced the
// record of its node. Fails with kNoSpace and the cause if a home could not leave a marked disk, or
// if a run would end up in one rack.
Future<Result<>> CheckEvacuationFits(Planner& planner, NodeRecord marked_node);

// Runs the repair on a copy of the cluster in which `marked_node` has given `unit` up. Returns, by
// volume name, the size of the runs with a home on `unit` that are left with fewer than two homes.
Future<std::map<std::string, uint64_t>> EstimateSingleCopySizes(Planner& planner,
                                                                NodeRecord marked_node,
                                                                StorageUnit unit);

}  // namespace spindown
