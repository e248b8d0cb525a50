#include "replay/power_sampler.h"

#include <thread>

#include "base/result_macros.h"

namespace spindown {

Result<PowerSampler::Reading> PowerSampler::ReadMeters() {
  SPINDOWN_ASSIGN_OR_RETURN(ApiJson status, api_.Call({.target = "/v1/status?volume_limit=0"}));
  Reading reading{.time = std::chrono::steady_clock::now()};
  for (ApiJson& node : status["nodes"]) {
    reading.watts += node.value("watts", 0.0);
    reading.cluster_joules += node.value("joules", 0.0);
    if (node["power_state"] != "off") ++reading.powered_node_count;
    for (ApiJson& disk : node["disks"]) {
      reading.disk_joules += disk.value("joules", 0.0);
      reading.spin_up_count += disk.value("spin_up_count", 0);
      if (disk["state"] == "active" || disk["state"] == "idle") ++reading.spinning_disk_count;
      if (disk["state"] == "spinning_up") reading.has_spin_up = true;
    }
  }

  return reading;
}

Result<> PowerSampler::WaitForSpinUps(Duration timeout) {
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  while (true) {
    SPINDOWN_ASSIGN_OR_RETURN(const Reading reading, ReadMeters());
    if (!reading.has_spin_up || reading.time > deadline) return {};
    std::this_thread::sleep_for(1s);
  }
}

Result<ApiJson> PowerSampler::TakeSample() {
  SPINDOWN_ASSIGN_OR_RETURN(const Reading reading, ReadMeters());
  if (!first_) first_ = reading;
  last_ = reading;
  timeline_.push_back({{"seconds", ToSeconds(reading.time - first_->time)},
                       {"watts", reading.watts},
                       {"powered_node_count", reading.powered_node_count},
                       {"spinning_disk_count", reading.spinning_disk_count}});
  return timeline_.back();
}

void PowerSampler::AddToReport(ApiJson& report) const {
  constexpr double kJoulesPerKilowattHour = 3.6e6;
  report["disk_kwh"] = (last_.disk_joules - first_->disk_joules) / kJoulesPerKilowattHour;
  report["cluster_kwh"] = (last_.cluster_joules - first_->cluster_joules) / kJoulesPerKilowattHour;
  report["spin_up_count"] = last_.spin_up_count - first_->spin_up_count;
  report["timeline"] = timeline_;
}

}  // namespace spindown
