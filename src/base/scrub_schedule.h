#pragma once

#include "base/units.h"

namespace spindown {

// The ages at which nodes and the controller act so that every home is verified once in `period`.
// All durations are in wall time.
class ScrubSchedule {
 public:
  // `model_period` is in model time. 0 disables scrubbing.
  ScrubSchedule(Duration model_period, double time_scale)
      : period_(FromSeconds(ToSeconds(model_period) / time_scale)) {}

  Duration period() const { return period_; }
  bool is_enabled() const { return period_ > 0s; }
  // A disk that spins anyway verifies each home once in this time.
  Duration GetTargetAge() const { return period_ / 100 * 70; }
  // The time after which a disk is woken if the time of its last verification is unknown.
  Duration GetUnknownAgeTimeout() const { return period_ / 30; }

  // A time in the future was set by a wrong clock, so it is due too.
  bool IsDue(WallTime verified_time, WallTime now) const {
    return now - verified_time >= GetTargetAge() || verified_time - now >= GetUnknownAgeTimeout();
  }
  // True if the verification justifies a spin-up, a boot or the delay of appends.
  bool IsUrgent(WallTime verified_time, WallTime now) const {
    return now - verified_time >= period_ / 100 * 85;
  }

 private:
  Duration period_;
};

}  // namespace spindown
