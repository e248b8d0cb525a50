#pragma once

#include <algorithm>
#include <cmath>
#include <optional>

#include "base/units.h"

namespace spindown::manager {

// Estimates the rate of reclaim from its batches, because a pass frees space only at its end. Time
// without reclaim does not count, so the estimate is the capacity of the homes and not the demand.
class ReclaimMeter {
 public:
  // Call it whenever reclaim starts or stops.
  void SetActive(bool is_active, TimePoint now) {
    Advance(now);
    is_active_ = is_active;
  }
  void AddCost(double cost, TimePoint now) {
    // The time to the first batch includes a spin-up.
    if (cost_ == 0) update_time_ = now;
    Advance(now);
    cost_ += cost;
    // The average must span several batches, however slow the disk is.
    window_seconds_ = std::max({kMinWindowSeconds, kMinBatchesPerWindow * batch_seconds_,
                                window_seconds_ * (1 - (1 / kMinBatchesPerWindow))});
    batch_seconds_ = 0;
  }
  // Returns the cost per second, or nothing before the second sample.
  std::optional<double> GetRate() const {
    return seconds_ > 0 ? std::optional(cost_ / seconds_) : std::nullopt;
  }

 private:
  static constexpr double kMinWindowSeconds = 30;
  static constexpr double kMinBatchesPerWindow = 8;

  void Advance(TimePoint now) {
    if (is_active_ && cost_ > 0) {
      const double elapsed_seconds = ToSeconds(now - update_time_);
      const double decay = std::exp(-elapsed_seconds / window_seconds_);
      batch_seconds_ += elapsed_seconds;
      cost_ *= decay;
      seconds_ = (seconds_ * decay) + (window_seconds_ * (1 - decay));
    }
    update_time_ = now;
  }

  bool is_active_ = false;
  TimePoint update_time_;
  double window_seconds_ = kMinWindowSeconds;  // The time constant of the average.
  double batch_seconds_ = 0;                   // The active time since the last batch.
  // Both decay exponentially with the active time.
  double cost_ = 0;
  double seconds_ = 0;
};

}  // namespace spindown::manager
