#pragma once

#include "base/config/setting_visitor.h"

namespace spindown {

struct PolicyConfig {
  std::string name = "adaptive";
  double target_percentile = 99;
  Duration target_latency = 20ms;

  void VisitSettings(SettingVisitor& visitor) {
    visitor.VisitText("policy.name", name, {"always-on", "idle-timeout", "offload", "adaptive"},
                      "Power policy.");
    visitor.VisitNumber("policy.target_percentile", target_percentile, {50, 100},
                        "Percentage of reads that must complete within policy.target_latency_ms.");
    visitor.VisitDuration("policy.target_latency_ms", target_latency, {1ms, 10min},
                          "Read latency target.");
  }
};

}  // namespace spindown
