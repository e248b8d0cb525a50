#pragma once

#include <memory>

#include "http/http_client.h"
#include "power/redfish/redfish.h"

namespace spindown {

// A `bmc_url` is the URL of a ComputerSystem resource. Rejected credentials yield
// kPermissionDenied. `http` must outlive the client.
std::unique_ptr<BmcClient> MakeRedfishClient(HttpClient& http, const BmcCredentials& credentials);

}  // namespace spindown
