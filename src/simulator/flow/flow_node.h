#pragma once

#include <memory>

#include "node/node.h"
#include "simulator/flow/flow_cluster.h"

namespace spindown::flow {

// Returns a node that registers, sends heartbeats, spins its disks and powers off with the code of
// the real one. `cluster` replaces its managers, loggers and extent store. `disks` is
// `options.disks`.
std::unique_ptr<Node> MakeFlowNode(FlowCluster& cluster, const NodeOptions& options,
                                   SimulatedDisks& disks);

}  // namespace spindown::flow
