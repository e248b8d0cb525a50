#pragma once

#include "base/config/setting_visitor.h"

namespace spindown {

struct GatewayConfig {
  uint32_t max_connection_count = 4096;

  void VisitSettings(SettingVisitor& visitor) {
    visitor.VisitCount("gateway.max_connection_count", max_connection_count, {1, 1000000},
                       "NBD connections that a gateway accepts.");
  }
};

}  // namespace spindown
