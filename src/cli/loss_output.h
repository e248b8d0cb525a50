#pragma once

#include "deployment/api_client.h"

namespace spindown {

inline constexpr const char* kAllowSingleCopyHelp =
    "With --destroyed: proceed although the repair does not fit, so that some data keeps one copy, "
    "also of new writes.";

// Prints the volumes in the response to a declaration with --destroyed.
void PrintLosses(const ApiJson& response);

}  // namespace spindown
