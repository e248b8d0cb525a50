#pragma once

#include <cmath>
#include <cstdint>
#include <optional>
#include <utility>

#include "base/units.h"

namespace spindown {

// Returns the weight that an exponential moving average retains after `elapsed`.
inline double GetDecayFactor(Duration elapsed, Duration time_constant) {
  return std::exp(-ToSeconds(elapsed) / ToSeconds(time_constant));
}

// The counter may have restarted from zero between the two readings.
constexpr uint64_t GetCounterIncrement(uint64_t previous, uint64_t current) {
  return current >= previous ? current - previous : current;
}

// Converts readings of a cumulative counter into increments.
class CounterTracker {
 public:
  // The first reading yields 0.
  uint64_t TakeIncrement(uint64_t reading) {
    return GetCounterIncrement(std::exchange(previous_, reading).value_or(reading), reading);
  }

 private:
  std::optional<uint64_t> previous_;
};

// An exponential moving average of an event rate, for samples at irregular intervals.
class RateEstimator {
 public:
  explicit RateEstimator(Duration time_constant) : time_constant_(time_constant) {}

  void AddSample(uint64_t count, Duration elapsed) {
    const double decay = GetDecayFactor(elapsed, time_constant_);
    // The events of a long interval are spread over it, or they would overstate the rate.
    const double weight = elapsed > kMaxShortInterval ? (1 - decay) / ToSeconds(elapsed)
                                                      : 1 / ToSeconds(time_constant_);
    per_second_ = (per_second_ * decay) + (static_cast<double>(count) * weight);
    if (per_second_ < kNegligibleRate) per_second_ = 0;
  }
  double per_second() const { return per_second_; }

 private:
  static constexpr Duration kMaxShortInterval = 10s;
  static constexpr double kNegligibleRate = 1e-9;

  Duration time_constant_;
  double per_second_ = 0;
};

}  // namespace spindown
