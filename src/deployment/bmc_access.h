#pragma once

#include <string>

#include "deployment/credentials.h"
#include "power/redfish/redfish_client.h"

namespace spindown {

// Takes the credentials for each request from the current files; see docs/guides/hardware.md. The
// references must outlive the result.
BmcAccessProvider MakeBmcAccessProvider(EventLoop& loop, const DaemonCredentials& credentials,
                                        std::string default_user_name);

}  // namespace spindown
