#pragma once

#include "base/config/setting_visitor.h"

namespace spindown {

// The network of `spindown simulate`. A real cluster ignores it.
struct NetworkConfig {
  Duration round_trip = 200us;
  Duration round_trip_p99{};

  void VisitSettings(SettingVisitor& visitor) {
    visitor.VisitDuration("network.round_trip_ms", round_trip, {10us, 100ms},
                          "Median round trip between two hosts of a simulation.");
    visitor.VisitDuration("network.round_trip_p99_ms", round_trip_p99, {0ms, 500ms},
                          "99th percentile of log-normal round trips. 0: they are constant.");
  }
};

}  // namespace spindown
