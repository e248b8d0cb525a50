#include "deployment/volume_connections.h"

#include <algorithm>
#include <thread>

#include "base/result_macros.h"
#include "deployment/api_requests.h"

namespace spindown {

Result<ApiJson> GetVolumeWithConnections(ApiClient& api, const std::string& volume_name) {
  constexpr int kMaxAttemptCount = 30;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    SPINDOWN_ASSIGN_OR_RETURN(ApiJson volume, api.Call({.target = GetVolumeTarget(volume_name)}));
    if (volume["connections"].is_array()) return volume;
    std::this_thread::sleep_for(1s);
  }
  return MakeError(ErrorCode::kUnavailable,
                   "cannot list the connections of volume {}: etcd does not answer", volume_name);
}

Result<ApiJson> FindNewConnection(ApiClient& api, const ApiJson& earlier_volume,
                                  const std::string& address) {
  const std::string name = earlier_volume.at("name");
  SPINDOWN_ASSIGN_OR_RETURN(const ApiJson volume, GetVolumeWithConnections(api, name));
  if (volume.at("id") != earlier_volume.at("id")) {
    return MakeError(ErrorCode::kConflict, "volume {} was deleted and created again", name);
  }
  for (const ApiJson& connection : volume.at("connections")) {
    const auto is_same = [&](const ApiJson& earlier) {
      return earlier.at("client_address") == connection.at("client_address");
    };
    if (std::ranges::none_of(earlier_volume.at("connections"), is_same)) return connection;
  }
  return MakeError(ErrorCode::kConflict,
                   "on this host, {} is not a gateway of this cluster: volume {} does not list the "
                   "connection; run the command on the gateway's host",
                   address, name);
}

}  // namespace spindown
