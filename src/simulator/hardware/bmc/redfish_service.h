#pragma once

#include <map>
#include <string>

#include "http/http_message.h"
#include "power/redfish/redfish.h"
#include "simulator/hardware/server_power_model.h"

namespace spindown {

using RedfishSystems = std::map<std::string, ServerPowerModel*, std::less<>>;  // By ID.

// Answers one request to the Redfish subset of docs/reference/bmc.md.
HttpResponse HandleRedfishRequest(const HttpRequest& request, const BmcCredentials& credentials,
                                  const RedfishSystems& systems);

}  // namespace spindown
