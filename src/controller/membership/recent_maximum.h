#pragma once

#include <algorithm>

#include "base/units.h"

namespace spindown {

// The longest of the recent samples of a delay. A sample counts for one to two kPeriods.
class RecentMaximum {
 public:
  static constexpr Duration kPeriod = 15s;

  void AddSample(TimePoint now, Duration sample) {
    if (now >= period_end_time_) {
      previous_ = current_;
      previous_end_time_ = period_end_time_ + kPeriod;
      current_ = {};
      period_end_time_ = now + kPeriod;
    }
    current_ = std::max(current_, sample);
  }

  Duration GetMaximum(TimePoint now) const {
    return std::max(now < period_end_time_ + kPeriod ? current_ : Duration(),
                    now < previous_end_time_ ? previous_ : Duration());
  }

 private:
  Duration current_{};
  Duration previous_{};
  TimePoint period_end_time_;
  TimePoint previous_end_time_;  // When `previous_` expires.
};

}  // namespace spindown
