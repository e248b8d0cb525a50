#pragma once

#include <cstdint>

#include "base/units.h"

namespace spindown {

// Decides whether the event loop busy-polls before it blocks. Polling saves the wakeup of a core,
// which dominates the latency of a small request; see journal/event-loop.md. A busy process polls
// if few requests are in progress, so that latency limits their rate, or if so many operations
// share the cost that it is small for each. Polling is suspended when polls time out, as they do if
// the peers wait for disks or cores.
class PollingPolicy {
 public:
  // Counts a wait that starts at `now`, and returns for how long it should poll first.
  Duration BeginWait(TimePoint now);
  void RecordPollTimeout(TimePoint now);

  // The number of incoming and outgoing calls in progress.
  uint32_t concurrency() const { return concurrency_; }
  // One incoming call can serve many requests, which only the concurrency of its caller shows.
  void BeginCall(uint32_t caller_concurrency = 0);
  void EndCall() { --concurrency_; }
  void RecordFileOperations(uint32_t count) { window_.operation_count += count; }

 private:
  enum class Mode : uint8_t { kBlocking, kLowConcurrency, kHighRate };

  struct Window {
    TimePoint start_time;
    uint32_t wait_count = 0;
    uint32_t timeout_count = 0;
    uint32_t operation_count = 0;  // Calls and file operations.
    uint32_t call_count = 0;
    uint32_t concurrent_call_count = 0;
  };

  // Returns the mode for the window that follows `window_` at `now`.
  Mode SelectMode(TimePoint now) const;

  uint32_t concurrency_ = 0;
  Window window_;
  Mode mode_ = Mode::kBlocking;
  TimePoint resume_time_;
  Duration backoff_{};
};

}  // namespace spindown
