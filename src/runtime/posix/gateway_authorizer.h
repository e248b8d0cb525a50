#pragma once

#include "runtime/network.h"

namespace spindown {

// Decides on each request that arrives with a gateway's certificate, before its handler runs. A
// listener with a null authorizer accepts only members.
using GatewayAuthorizer = Result<> (*)(MethodId method, const Message& request);

}  // namespace spindown
