#pragma once

// The parts of Redfish (DMTF DSP0266) that the client and the simulator share.

#include <absl/strings/escaping.h>

#include <array>
#include <string>
#include <string_view>

#include "power/bmc_client.h"

namespace spindown {

struct BmcCredentials {
  std::string user_name = "admin";
  std::string password;

  // The value of the Authorization header.
  std::string FormatAuthorization() const {
    return "Basic " + absl::Base64Escape(user_name + ":" + password);
  }
};

// The BMC URL of a simulated server is the simulator's origin, this prefix and the server's name.
inline constexpr std::string_view kRedfishSystemPrefix = "/redfish/v1/Systems/";
// Follows the path of a ComputerSystem.
inline constexpr std::string_view kRedfishResetSuffix = "/Actions/ComputerSystem.Reset";

constexpr auto GetEnumNames(BmcPowerState /*tag*/) {
  return std::to_array<std::string_view>({"On", "Off", "PoweringOn", "PoweringOff"});
}

constexpr auto GetEnumNames(ResetType /*tag*/) {
  return std::to_array<std::string_view>({"On", "ForceOff", "GracefulShutdown", "ForceRestart"});
}

}  // namespace spindown
