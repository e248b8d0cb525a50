#pragma once

#include <string>
#include <string_view>

#include "base/result.h"
#include "http/http_message.h"

namespace spindown {

// Returns the body to send to etcd, if `request` has only the fields that etcd_messages.h encodes,
// and only the operations that gateway_permissions.h permits under `key_prefix`. The result is a
// new serialization of what was checked, so a parser of etcd cannot read anything else from it.
// Fails with kPermissionDenied.
Result<std::string> FilterGatewayRequest(const HttpRequest& request, std::string_view key_prefix);

}  // namespace spindown
