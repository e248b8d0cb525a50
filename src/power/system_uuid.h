#pragma once

// The UUID that ties a server to its BMC. The server reads it from SMBIOS, and the BMC reports it
// in the Redfish ComputerSystem.

#include <string>
#include <string_view>

#include "base/result.h"

namespace spindown {

// The default of `daemon node --system-uuid`. The BMC simulator sets it for its processes.
inline constexpr const char* kSystemUuidVariable = "SPINDOWN_SYSTEM_UUID";
inline constexpr const char* kSmbiosUuidPath = "/sys/class/dmi/id/product_uuid";

// Returns the lower-case form of RFC 4122. Fails with kInvalidArgument for a malformed UUID, and
// for the two values that SMBIOS reserves for "not set": all bits 0 and all bits 1.
Result<std::string> ParseSystemUuid(std::string_view text);

}  // namespace spindown
