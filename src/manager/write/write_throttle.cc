#include "manager/write/write_throttle.h"

#include <algorithm>

#include "manager/state/stream.h"

namespace spindown::manager {
namespace {

// A write takes each of these delays once, and again for each kSizeUnit bytes.
constexpr double kSizeUnit = 128 * kKiB;
constexpr Duration kFullDelay = 10ms;  // Just below kFullThreshold.
// The pacing delay rises until the writes match any rate of reclaim down to this one.
constexpr Duration kMaxPacingDelay = 100ms;
constexpr Duration kPacingScale = 4ms;
constexpr double kReservedLogFraction = 0.04;

}  // namespace

Duration ComputeThrottleDelay(ThrottleState state, uint64_t data_size) {
  const double pressure = std::max(0.0, state.fill_fraction - kThrottleThreshold) /
                          (kFullThreshold - kThrottleThreshold);
  const double level = std::min(state.pacing_level, 1.0);
  const double headroom = std::max(1 - level, ToSeconds(kPacingScale) / ToSeconds(kMaxPacingDelay));
  const double seconds = std::max(ToSeconds(kFullDelay) * pressure * pressure,
                                  ToSeconds(kPacingScale) * level * level / headroom);
  return FromSeconds(seconds * (1 + (data_size / kSizeUnit)));
}

double GetFullLogThreshold(double share_fraction, bool has_priority) {
  const double weight = std::min(share_fraction / kLazyBacklogThreshold, has_priority ? 0.5 : 1.0);
  return kFullThreshold - (kReservedLogFraction * weight);
}

}  // namespace spindown::manager
