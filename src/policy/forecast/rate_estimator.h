#pragma once

#include <absl/container/inlined_vector.h>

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

// The time between two samples. It computes each decay once for the averages of all volumes.
class SampleInterval {
 public:
  struct Decay {
    Duration time_constant{};
    double factor = 0;
    double event_weight = 0;  // What one event adds to a rate.
  };

  explicit SampleInterval(Duration elapsed) : elapsed_(elapsed) {}

  Duration elapsed() const { return elapsed_; }
  Decay GetDecay(Duration time_constant) const {
    for (const Decay& decay : decays_) {
      if (decay.time_constant == time_constant) return decay;
    }
    const double factor = GetDecayFactor(elapsed_, time_constant);
    // The events of a long interval are spread over it, or they would overstate the rate.
    const double weight = elapsed_ > kMaxShortInterval ? (1 - factor) / ToSeconds(elapsed_)
                                                       : 1 / ToSeconds(time_constant);
    return decays_.emplace_back(time_constant, factor, weight);
  }

 private:
  static constexpr Duration kMaxShortInterval = 10s;

  Duration elapsed_;
  mutable absl::InlinedVector<Decay, 8> decays_;
};

// An exponential moving average of an event rate, for samples at irregular intervals.
class RateEstimator {
 public:
  explicit RateEstimator(Duration time_constant) : time_constant_(time_constant) {}

  void AddSample(uint64_t count, Duration elapsed) { AddSample(count, SampleInterval(elapsed)); }
  void AddSample(uint64_t count, const SampleInterval& interval) {
    if (count == 0 && per_second_ == 0) return;
    const SampleInterval::Decay decay = interval.GetDecay(time_constant_);
    per_second_ = (per_second_ * decay.factor) + (static_cast<double>(count) * decay.event_weight);
    if (per_second_ < kNegligibleRate) per_second_ = 0;
  }
  double per_second() const { return per_second_; }

 private:
  static constexpr double kNegligibleRate = 1e-9;

  Duration time_constant_;
  double per_second_ = 0;
};

}  // namespace spindown
