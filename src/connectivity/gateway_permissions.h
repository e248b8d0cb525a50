#pragma once

// Everything that a gateway's certificate permits; see docs/guides/security.md. A method or a key
// that is not listed here is refused, so a new one that a gateway uses must be added.
//
// Each function fails with kPermissionDenied, and names what it refuses.

#include <string_view>

#include "base/result.h"
#include "runtime/network.h"

namespace spindown {

// `request` must have the type of `method`.
Result<> AuthorizeGatewayCall(MethodId method, const Message& request);

// Keys lack the prefix of the cluster. A comparison counts as a read.
Result<> AuthorizeGatewayRead(std::string_view key);
// For a read of the keys from `first_key` on that share its directory, such as "volumes/". Returns
// that directory.
Result<std::string_view> AuthorizeGatewayList(std::string_view first_key);
// `value` must be a record of the type of `key`, because other processes decode it.
// `certificate_name` is the common name of the sender.
Result<> AuthorizeGatewayPut(std::string_view key, std::string_view value,
                             std::string_view certificate_name);

}  // namespace spindown
