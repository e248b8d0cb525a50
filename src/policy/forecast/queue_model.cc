#include "policy/forecast/queue_model.h"

#include <cmath>
#include <limits>

namespace spindown {
namespace {

// The mean of the square root of the distance between two uniform positions.
constexpr double kMeanSeekFactor = 8.0 / 15;
constexpr double kTypicalReadSize = 128 * kKiB;
constexpr double kSquaredServiceTimeVariation = 0.1;
// Cache hits and quiet disks leave the busiest disks this multiple of the allowed slow share.
constexpr double kBusyDiskAllowance = 2;
constexpr double kUtilizationStep = 0.01;
constexpr double kMinUtilization = 0.05;
constexpr double kMaxUtilization = 0.7;

double GetSlowProbability(double utilization, double service_seconds, double target_seconds) {
  const double mean_wait_if_busy =
      service_seconds * (1 + kSquaredServiceTimeVariation) / (2 * (1 - utilization));
  return utilization * std::exp((service_seconds - target_seconds) / mean_wait_if_busy);
}

}  // namespace

double GetMaxReadRate(const DiskProfile& profile, const PolicyConfig& policy) {
  if (!profile.has_mechanics) return std::numeric_limits<double>::infinity();
  const double service_seconds = std::lerp(ToSeconds(profile.track_seek_time),
                                           ToSeconds(profile.full_seek_time), kMeanSeekFactor) +
                                 (ToSeconds(profile.rotation_time) / 2) +
                                 (kTypicalReadSize / profile.transfer_bytes_per_second);
  const double max_slow_probability = kBusyDiskAllowance * (1 - (policy.target_percentile / 100));
  double utilization = kMaxUtilization;
  while (utilization > kMinUtilization &&
         GetSlowProbability(utilization, service_seconds, ToSeconds(policy.target_latency)) >
             max_slow_probability) {
    utilization -= kUtilizationStep;
  }
  return utilization / service_seconds;
}

}  // namespace spindown
