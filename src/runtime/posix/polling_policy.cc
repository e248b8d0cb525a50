#include "runtime/posix/polling_policy.h"

#include <algorithm>

namespace spindown {
namespace {

constexpr Duration kWindow = 20ms;
constexpr Duration kMaxMeanWaitInterval = 800us;
// A polling process spends the mean interval between calls on each of them.
constexpr Duration kMaxReceiverCallInterval = 25us;
constexpr Duration kMaxWholePathCallInterval = 10us;
constexpr uint32_t kMaxLowConcurrency = 6;
// The wakeups on the path of a call are a small part of a longer one, which waits for a disk.
constexpr Duration kMaxShortCallDuration = 2500us;
constexpr uint32_t kCallsPerToleratedLongCall = 8;
// An originator that waits for calls for less than this fraction of the time sets its own rate.
constexpr int kMinBusyTimeDivisor = 8;
constexpr uint32_t kToleratedTimeoutCount = 4;
constexpr uint32_t kWaitsPerToleratedTimeout = 16;
constexpr Duration kMaxBackoff = 32 * kWindow;

// A poll may succeed only while the peers poll too. Aligned windows and backoffs make the processes
// of one host resume together.
TimePoint GetNextMultiple(TimePoint time, Duration period) {
  return time + period - (time.time_since_epoch() % period);
}

}  // namespace

bool PollingPolicy::Window::IsLimitedByWakeups(Duration elapsed) const {
  return 2 * concurrent_outgoing_count <= outgoing_count &&
         long_call_count * kCallsPerToleratedLongCall <= outgoing_count &&
         total_call_duration >= elapsed / kMinBusyTimeDivisor;
}

PollingAdvice PollingPolicy::Window::SelectAdvice(Duration elapsed) const {
  const bool should_whole_path_poll =
      incoming_count > 0
          ? 2 * whole_path_incoming_count >= incoming_count
          : IsLimitedByWakeups(elapsed) || elapsed <= outgoing_count * kMaxWholePathCallInterval;
  if (should_whole_path_poll) return PollingAdvice::kWholePath;
  return elapsed <= concurrent_outgoing_count * kMaxReceiverCallInterval ? PollingAdvice::kReceiver
                                                                         : PollingAdvice::kNone;
}

bool PollingPolicy::BeginWait(TimePoint now) {
  if (now >= GetNextMultiple(window_.start_time, kWindow)) {
    if (is_polling_) backoff_ /= 2;
    const Duration elapsed = now - window_.start_time;
    advice_ = window_.SelectAdvice(elapsed);
    const bool is_advised = advice_ != PollingAdvice::kNone ||
                            2 * window_.advised_incoming_count > window_.incoming_count;
    is_polling_ =
        is_advised && now >= resume_time_ && elapsed <= window_.wait_count * kMaxMeanWaitInterval;
    window_ = {.start_time = now};
  }
  ++window_.wait_count;
  return is_polling_;
}

void PollingPolicy::BeginOutgoingCall() {
  ++window_.outgoing_count;
  if (++concurrency_ > kMaxLowConcurrency) ++window_.concurrent_outgoing_count;
}

void PollingPolicy::EndOutgoingCall(Duration duration) {
  --concurrency_;
  if (duration > kMaxShortCallDuration) ++window_.long_call_count;
  window_.total_call_duration += duration;
}

void PollingPolicy::RecordIncomingCall(PollingAdvice advice) {
  ++window_.incoming_count;
  if (advice != PollingAdvice::kNone) ++window_.advised_incoming_count;
  if (advice == PollingAdvice::kWholePath) ++window_.whole_path_incoming_count;
}

void PollingPolicy::RecordPollTimeout(TimePoint now) {
  const uint32_t tolerated_count =
      kToleratedTimeoutCount + (window_.wait_count / kWaitsPerToleratedTimeout);
  if (++window_.timeout_count <= tolerated_count) return;
  is_polling_ = false;
  backoff_ = std::clamp(2 * backoff_, kWindow, kMaxBackoff);
  resume_time_ = GetNextMultiple(now, backoff_);
}

}  // namespace spindown
