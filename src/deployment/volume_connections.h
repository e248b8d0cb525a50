#pragma once

#include <string>

#include "deployment/api_client.h"

namespace spindown {

// Returns the API's description of a volume, in which "connections" is an array.
Result<ApiJson> GetVolumeWithConnections(ApiClient& api, const std::string& volume_name);

// Returns a connection that `earlier_volume`, a result of GetVolumeWithConnections, did not list.
// Call it between connecting to `address` and the first write: a loopback or private address can
// belong to another NBD server on this host. Fails with kConflict if there is no such connection,
// or if another volume has taken the name.
Result<ApiJson> FindNewConnection(ApiClient& api, const ApiJson& earlier_volume,
                                  const std::string& address);

}  // namespace spindown
