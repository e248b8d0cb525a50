#pragma once

#include <string>

#include "deployment/api_client.h"

namespace spindown {

// Restarts each node that is not off, once every volume has all its copies. It runs
// `shell_command` for each node, or resets it through its BMC if that is empty. The first failure
// ends the sequence.
Result<> RestartNodesInTurn(ApiClient& client, const std::string& shell_command);

}  // namespace spindown
