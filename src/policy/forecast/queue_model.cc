#include "policy/forecast/queue_model.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "policy/parameters.h"

namespace spindown {
namespace {

double GetSlowProbability(double utilization, double service_seconds, double target_seconds) {
  const double mean_wait_if_busy = service_seconds *
                                   (1 + kParameters.queue_model.squared_service_time_variation) /
                                   (2 * (1 - utilization));
  return utilization * std::exp((service_seconds - target_seconds) / mean_wait_if_busy);
}

}  // namespace

Duration GetPlannedLatency(const AccessCosts& access, const PolicyConfig& policy) {
  return std::max(policy.target_latency, FromSeconds(kParameters.queue_model.min_latency_factor *
                                                     ToSeconds(access.GetPositioningTime())));
}

double GetMaxReadRate(const AccessCosts& access, const PolicyConfig& policy) {
  if (access.GetPositioningTime() == 0s) return std::numeric_limits<double>::infinity();
  const double service_seconds =
      ToSeconds(access.GetPositioningTime()) +
      (kParameters.queue_model.typical_read_size / access.transfer_bytes_per_second);
  const double max_slow_probability =
      kParameters.queue_model.busy_disk_allowance * (1 - (policy.target_percentile / 100));
  const double target_seconds = ToSeconds(GetPlannedLatency(access, policy));
  double utilization = kParameters.queue_model.max_utilization;
  while (utilization > kParameters.queue_model.min_utilization &&
         GetSlowProbability(utilization, service_seconds, target_seconds) > max_slow_probability) {
    utilization -= kParameters.queue_model.utilization_step;
  }
  return utilization / service_seconds;
}

}  // namespace spindown
