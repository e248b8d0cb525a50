#pragma once

#include <functional>
#include <string>

#include "deployment/api_session.h"

namespace spindown {

// Restarts the daemon of `node`, an element of GET /v1/nodes. If it is empty, the leader resets
// the node through its BMC.
using DaemonRestarter = std::function<Result<>(const ApiJson& node)>;

// Restarts a node once it holds no needed copy, and waits until it rejoins. Skips one that is off.
Task<Result<>> RestartNodeGracefully(ApiSession& session, std::string node_name,
                                     DaemonRestarter restart_daemon);

// Runs RestartNodeGracefully for each node, and waits until every volume has all its copies. The
// first failure ends the sequence.
Task<Result<>> RestartNodesInTurn(ApiSession& session, DaemonRestarter restart_daemon);

}  // namespace spindown
