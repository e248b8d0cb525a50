#include "manager/write/write_throttle.h"

#include <algorithm>

#include "manager/state/stream.h"

namespace spindown::manager {
namespace {

// A write takes this delay once, and again for each kSizeUnit bytes.
constexpr double kSizeUnit = 128 * kKiB;
constexpr Duration kFullDelay = 10ms;  // Just below kFullThreshold.
constexpr double kReservedLogFraction = 0.04;

}  // namespace

Duration ComputeThrottleDelay(double fill_fraction, uint64_t data_size) {
  const double pressure =
      std::max(0.0, fill_fraction - kThrottleThreshold) / (kFullThreshold - kThrottleThreshold);
  return FromSeconds(ToSeconds(kFullDelay) * pressure * pressure * (1 + (data_size / kSizeUnit)));
}

double GetFullLogThreshold(double share_fraction, bool has_priority) {
  const double weight = std::min(share_fraction / kLazyBacklogThreshold, has_priority ? 0.5 : 1.0);
  return kFullThreshold - (kReservedLogFraction * weight);
}

}  // namespace spindown::manager
