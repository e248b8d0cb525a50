#include "runtime/posix/polling_policy.h"

#include <algorithm>

namespace spindown {
namespace {

constexpr Duration kWindow = 20ms;
constexpr Duration kMaxMeanWaitInterval = 800us;
constexpr Duration kMaxCpuTimePerOperation = 33us;
// One read makes four calls at its manager, and reclaim adds two.
constexpr uint32_t kMaxLowConcurrency = 6;
constexpr Duration kLowConcurrencyTimeout = 1ms;
constexpr Duration kHighRateTimeout = 200us;
constexpr uint32_t kToleratedTimeoutCount = 4;
constexpr uint32_t kWaitsPerToleratedTimeout = 16;
constexpr Duration kMaxBackoff = 32 * kWindow;

// A poll may succeed only while the peers poll too. Aligned windows and backoffs make the processes
// of one host resume together.
TimePoint GetNextMultiple(TimePoint time, Duration period) {
  return time + period - (time.time_since_epoch() % period);
}

}  // namespace

Duration PollingPolicy::BeginWait(TimePoint now) {
  if (now >= GetNextMultiple(window_.start_time, kWindow)) {
    if (mode_ != Mode::kBlocking) backoff_ /= 2;
    mode_ = SelectMode(now);
    window_ = {.start_time = now};
  }
  ++window_.wait_count;
  if (mode_ == Mode::kLowConcurrency) return kLowConcurrencyTimeout;
  return mode_ == Mode::kHighRate && concurrency_ > 0 ? kHighRateTimeout : Duration::zero();
}

PollingPolicy::Mode PollingPolicy::SelectMode(TimePoint now) const {
  const Duration elapsed = now - window_.start_time;
  if (now < resume_time_ || elapsed > window_.wait_count * kMaxMeanWaitInterval) {
    return Mode::kBlocking;
  }
  if (2 * window_.concurrent_call_count <= window_.call_count) return Mode::kLowConcurrency;
  return elapsed <= window_.operation_count * kMaxCpuTimePerOperation ? Mode::kHighRate
                                                                      : Mode::kBlocking;
}

void PollingPolicy::BeginCall(uint32_t caller_concurrency) {
  ++concurrency_;
  ++window_.operation_count;
  ++window_.call_count;
  if (std::max(concurrency_, caller_concurrency) > kMaxLowConcurrency) {
    ++window_.concurrent_call_count;
  }
}

void PollingPolicy::RecordPollTimeout(TimePoint now) {
  const uint32_t tolerated_count =
      kToleratedTimeoutCount + (window_.wait_count / kWaitsPerToleratedTimeout);
  if (++window_.timeout_count <= tolerated_count) return;
  mode_ = Mode::kBlocking;
  backoff_ = std::clamp(2 * backoff_, kWindow, kMaxBackoff);
  resume_time_ = GetNextMultiple(now, backoff_);
}

}  // namespace spindown
