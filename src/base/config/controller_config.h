#pragma once

#include "base/config/setting_visitor.h"

namespace spindown {

struct ControllerConfig {
  Duration failure_timeout = 1750ms;

  void VisitSettings(SettingVisitor& visitor) {
    visitor.VisitDuration("controller.failure_timeout_ms", failure_timeout, {100ms, 10min},
                          "Time without a heartbeat after which a node is marked failed.");
  }
};

}  // namespace spindown
