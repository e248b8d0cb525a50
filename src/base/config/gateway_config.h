#pragma once

#include "base/config/setting_visitor.h"

namespace spindown {

struct GatewayConfig {
  uint32_t max_connection_count = 4096;
  uint64_t buffer_size = kGiB;
  uint64_t connection_buffer_size = 64 * kMiB;
  Duration handshake_timeout = 30s;

  void VisitSettings(SettingVisitor& visitor) {
    visitor.VisitCount("gateway.max_connection_count", max_connection_count, {1, 1000000},
                       "NBD connections that a gateway accepts.");
    visitor.VisitSize("gateway.buffer_size", buffer_size, {32 * kMiB, kTiB},
                      "Memory for request data that the connections of a gateway share.");
    visitor.VisitSize("gateway.connection_buffer_size", connection_buffer_size, {32 * kMiB, kTiB},
                      "Request data that one NBD connection can have in progress.");
    visitor.VisitDuration("gateway.handshake_timeout_seconds", handshake_timeout, {1s, 1h},
                          "Time in which an NBD client must complete the handshake.");
  }
};

}  // namespace spindown
