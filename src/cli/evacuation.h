#pragma once

#include "cli/client_options.h"

namespace spindown {

// Polls `progress_target` until the leader confirms that the node or disk may be destroyed. Prints
// the progress to standard error. Fails if the operation is cancelled.
Result<> WaitUntilEvacuated(const ClientOptions& options, const std::string& progress_target);

// Prints the volumes in the response to a declaration with --destroyed.
void PrintLosses(const ApiJson& response);

}  // namespace spindown
