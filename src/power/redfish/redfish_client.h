#pragma once

#include <functional>
#include <memory>

#include "http/http_client.h"
#include "power/redfish/redfish.h"

namespace spindown {

struct BmcAccess {
  HttpClient& http;
  std::string user_name;
  std::vector<std::string> passwords;  // At least one. The BMC may have any of them.
};

// Is called for each request, with the origin of its URL.
using BmcAccessProvider = std::function<Result<BmcAccess>(const std::string& origin)>;

// A `bmc_url` is the URL of a ComputerSystem resource. Rejected credentials yield
// kPermissionDenied.
std::unique_ptr<BmcClient> MakeRedfishClient(BmcAccessProvider get_access);

}  // namespace spindown
