#pragma once

#include "base/config/setting_visitor.h"

namespace spindown {

struct ManagerConfig {
  Duration request_timeout = 10min;

  void VisitSettings(SettingVisitor& visitor) {
    visitor.VisitDuration(
        "manager.request_timeout_seconds", request_timeout, {1s, 24h},
        "Longest wait of a request for a server or for log space before it fails.");
  }
};

}  // namespace spindown
