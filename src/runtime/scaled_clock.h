#pragma once

#include <cmath>

#include "runtime/clock.h"

namespace spindown {

// A clock that runs `scale` times faster than `base`, from the moment of its construction. Wall
// time is not scaled, so that all processes agree on it. `base` must outlive this clock.
class ScaledClock final : public Clock {
 public:
  ScaledClock(Clock& base, double scale) : base_(base), scale_(scale), origin_(base.GetTime()) {}

  TimePoint GetTime() const override {
    return AddToOrigin(GetNanosecondsSinceOrigin(base_.GetTime()) * scale_);
  }
  WallTime GetWallTime() const override { return base_.GetWallTime(); }
  void Arm(Timer& timer, TimePoint deadline) override {
    base_.Arm(timer, AddToOrigin(GetNanosecondsSinceOrigin(deadline) / scale_));
  }
  void Disarm(Timer& timer) override { base_.Disarm(timer); }

 private:
  long double GetNanosecondsSinceOrigin(TimePoint time) const {
    return time > origin_ ? (time - origin_).count() : 0;
  }

  // Saturates. Rounds up, so that GetTime has reached a timer's deadline when the timer fires.
  TimePoint AddToOrigin(long double nanoseconds) const {
    if (nanoseconds >= GetNanosecondsSinceOrigin(TimePoint::max())) return TimePoint::max();
    return origin_ + Duration(static_cast<Duration::rep>(std::ceil(nanoseconds)));
  }

  Clock& base_;
  long double scale_;
  TimePoint origin_;
};

}  // namespace spindown
