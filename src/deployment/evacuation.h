#pragma once

// Each command succeeds once the leader confirms that the node or disk may be destroyed, and fails
// if its operation is cancelled. The operation outlives an interrupted command.

#include <string>

#include "deployment/api_session.h"

namespace spindown {

Task<Result<>> RunNodeDrain(ApiSession& session, const std::string& node_name);
Task<Result<>> RunNodeRemoval(ApiSession& session, const std::string& node_name);
Task<Result<>> RunDiskDrain(ApiSession& session, const std::string& node_name, uint32_t disk_index);

}  // namespace spindown
