#pragma once

#include <algorithm>
#include <cstdint>

#include "runtime/clock.h"
#include "runtime/task.h"

namespace spindown {

// Spaces out the transfers of several coroutines. Idle time gives no credit for a later burst.
class RateLimiter {
 public:
  // A `bytes_per_second` of 0 is no limit.
  RateLimiter(Clock& clock, double bytes_per_second)
      : clock_(clock), seconds_per_byte_(bytes_per_second > 0 ? 1 / bytes_per_second : 0) {}

  // Records a transfer, and returns the earliest time of the next one.
  TimePoint ChargeBytes(uint64_t size) {
    next_time_ = std::max(next_time_, clock_.GetTime()) +
                 FromSeconds(static_cast<double>(size) * seconds_per_byte_);
    return next_time_;
  }

  // The caller must charge its transfer before it suspends again.
  Task<> WaitUntilReady() {
    while (clock_.GetTime() < next_time_) co_await clock_.SleepUntil(next_time_);
  }

 private:
  Clock& clock_;
  double seconds_per_byte_;
  TimePoint next_time_;
};

}  // namespace spindown
