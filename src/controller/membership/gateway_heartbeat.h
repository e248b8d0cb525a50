#pragma once

#include "metadata/metadata_store.h"
#include "rpc/control_messages.h"
#include "runtime/runtime.h"

namespace spindown {

inline constexpr Duration kGatewayHeartbeatInterval = 500ms;

// Runs in a gateway process until it is cancelled, so that `status` lists the gateway and volumes
// have an NBD URI. Failures are retried and never affect I/O.
Task<> SendGatewayHeartbeats(Runtime& runtime, MetadataStore& metadata,
                             GatewayHeartbeatRequest heartbeat);

}  // namespace spindown
