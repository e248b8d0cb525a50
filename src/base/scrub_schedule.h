#pragma once

#include <algorithm>

#include "base/units.h"

namespace spindown {

// The ages at which nodes and the controller act so that every copy is verified once in `period`.
// All durations are in wall time.
class ScrubSchedule {
 public:
  // Replaces a verification time that a wrong clock has set. It is always urgent.
  static constexpr WallTime kInvalidTime{};

  // In model time.
  static constexpr Duration kPollInterval = 15s;
  // Beside client I/O, a read is shorter, and a pause of a multiple of its duration follows it.
  static constexpr uint64_t kBusyReadSize = kMiB;
  static constexpr int kBusyPauseFactor = 15;

  static Duration GetBusyPause(Duration read_time) {
    return std::min(kBusyPauseFactor * read_time, kPollInterval);
  }

  // `model_period` is in model time. 0 disables scrubbing.
  ScrubSchedule(Duration model_period, double time_scale)
      : period_(FromSeconds(ToSeconds(model_period) / time_scale)) {}

  Duration period() const { return period_; }
  bool is_enabled() const { return period_ > 0s; }
  // A disk that spins anyway verifies each home once in this time.
  Duration GetTargetAge() const { return period_ / 100 * 70; }
  // The time after which a disk is woken if the time of its last verification is unknown.
  Duration GetUnknownAgeTimeout() const { return period_ / 30; }

  // True if a wrong clock has set `verified_time`. That makes it due and urgent.
  bool IsFarInFuture(WallTime verified_time, WallTime now) const {
    return verified_time - now >= GetUnknownAgeTimeout();
  }
  bool IsDue(WallTime verified_time, WallTime now) const {
    return now - verified_time >= GetTargetAge() || IsFarInFuture(verified_time, now);
  }
  // True if the verification justifies a spin-up, a boot or the delay of appends.
  bool IsUrgent(WallTime verified_time, WallTime now) const {
    return now - verified_time >= period_ / 100 * 85 || IsFarInFuture(verified_time, now);
  }

 private:
  Duration period_;
};

}  // namespace spindown
