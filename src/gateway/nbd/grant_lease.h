#pragma once

#include "runtime/clock.h"
#include "runtime/task.h"

namespace spindown::nbd {

// The time for which a connection may serve requests after a check has confirmed its grant.
class GrantLease {
 public:
  static constexpr Duration kDuration = 30s;

  // A lease that is not `is_required` never expires.
  GrantLease(Clock& clock, bool is_required)
      : clock_(clock), expiry_time_(is_required ? clock.GetTime() + kDuration : TimePoint::max()) {}

  bool HasExpired() const { return clock_.GetTime() >= expiry_time_; }

  // `check_time` is the start of a successful check.
  void RenewFrom(TimePoint check_time) {
    expiry_time_ = check_time + kDuration;
    renewed_.NotifyAll();
  }

  Task<> WaitForRenewal() {
    while (HasExpired()) co_await renewed_.Wait();
  }

 private:
  Clock& clock_;
  TimePoint expiry_time_;
  WaitQueue renewed_;
};

}  // namespace spindown::nbd
