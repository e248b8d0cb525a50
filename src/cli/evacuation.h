#pragma once

#include "cli/client_options.h"

namespace spindown {

// Repeats `request`, whose response is a node or a disk, until that holds no home and no live log
// record, and returns the last response. Prints the progress to standard error.
Result<ApiJson> WaitUntilEvacuated(const ClientOptions& options, const ApiRequest& request);

}  // namespace spindown
