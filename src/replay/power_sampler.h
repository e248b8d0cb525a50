#pragma once

#include <optional>

#include "base/units.h"
#include "deployment/api_client.h"

namespace spindown {

// Measures a cluster's energy between the first and the last sample of its meters.
class PowerSampler {
 public:
  explicit PowerSampler(ApiClient& api) : api_(api) {}

  // Returns when no disk is spinning up, or after `timeout`.
  Result<> WaitForSpinUps(Duration timeout);
  // Returns the new element of the timeline.
  Result<ApiJson> TakeSample();
  // Requires a sample. Adds `disk_kwh`, `cluster_kwh`, `spin_up_count` and `timeline`.
  void AddToReport(ApiJson& report) const;

 private:
  struct Reading {
    TimePoint time;
    double watts = 0;
    double disk_joules = 0;
    double cluster_joules = 0;
    int64_t spin_up_count = 0;
    uint32_t powered_node_count = 0;
    uint32_t spinning_disk_count = 0;
    bool has_spin_up = false;
  };

  Result<Reading> ReadMeters();

  ApiClient& api_;
  std::optional<Reading> first_;
  Reading last_;

  ApiJson timeline_ = ApiJson::array();
};

}  // namespace spindown
