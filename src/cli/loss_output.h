#pragma once

#include "deployment/api_client.h"

namespace spindown {

// Prints the volumes in the response to a declaration with --destroyed.
void PrintLosses(const ApiJson& response);

}  // namespace spindown
