#pragma once

#include <string>
#include <vector>

#include "base/identifiers.h"
#include "rpc/method.h"

namespace spindown {

// From a gateway that cannot read its GatewayRestartRecord to the manager of an open volume. If
// that record names the gateway's instance, the manager keeps the connection listed on its behalf.
// It is routed like the requests of rpc/volume_messages.h, and is idempotent.
struct RetainConnectionRequest {
  static constexpr Method kMethod = Method::kRetainConnection;
  using Response = EmptyResponse;

  VolumeId volume = 0;
  Epoch epoch = 0;
  std::string connection;  // An encoded ClientConnection.
};

struct VolumeGrants {
  int64_t record_revision = 0;  // Of the VolumeRecord that the manager has applied.
  std::vector<std::string> allowed_clients;
};

// From a gateway that cannot read the VolumeRecord to the volume's manager.
struct GetGrantsRequest {
  static constexpr Method kMethod = Method::kGetGrants;
  using Response = VolumeGrants;

  VolumeId volume = 0;
  Epoch epoch = 0;
};

}  // namespace spindown
