#pragma once

#include "runtime/clock.h"

namespace spindown {

// Divides a loop over all volumes into slices, between which the event loop handles its input and
// its timers. It counts iterations instead of time, so that a simulation stays deterministic.
class TimeSlicer {
 public:
  // At up to 20 microseconds for each iteration, a slice takes 10 ms.
  static constexpr size_t kSliceSize = 512;

  explicit TimeSlicer(Clock& clock) : clock_(clock) {}

  // Counts one iteration. If it returns true, `co_await Yield()`.
  bool ShouldYield() { return ++iteration_count_ % kSliceSize == 0; }
  Clock::Awaiter Yield() { return clock_.SleepFor({}); }

 private:
  Clock& clock_;
  size_t iteration_count_ = 0;
};

}  // namespace spindown
