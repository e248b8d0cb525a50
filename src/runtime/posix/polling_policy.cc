#include "runtime/posix/polling_policy.h"

#include <algorithm>

namespace spindown {
namespace {

constexpr Duration kWindow = 20ms;
constexpr Duration kMaxMeanWaitInterval = 2 * PollingPolicy::kPollTimeout;
constexpr uint32_t kToleratedTimeoutCount = 4;
constexpr uint32_t kWaitsPerToleratedTimeout = 16;
constexpr Duration kMaxBackoff = 32 * kWindow;

// A poll may succeed only while the peers poll too. Aligned windows and backoffs make the processes
// of one host resume together.
TimePoint GetNextMultiple(TimePoint time, Duration period) {
  return time + period - (time.time_since_epoch() % period);
}

}  // namespace

bool PollingPolicy::BeginWait(TimePoint now) {
  if (now >= GetNextMultiple(window_start_, kWindow)) {
    if (is_polling_) backoff_ /= 2;
    is_polling_ = now >= resume_time_ && now - window_start_ <= wait_count_ * kMaxMeanWaitInterval;
    window_start_ = now;
    wait_count_ = 0;
    timeout_count_ = 0;
  }
  ++wait_count_;
  return is_polling_;
}

void PollingPolicy::RecordPollTimeout(TimePoint now) {
  if (++timeout_count_ <= kToleratedTimeoutCount + (wait_count_ / kWaitsPerToleratedTimeout))
    return;
  is_polling_ = false;
  backoff_ = std::clamp(2 * backoff_, kWindow, kMaxBackoff);
  resume_time_ = GetNextMultiple(now, backoff_);
}

}  // namespace spindown
