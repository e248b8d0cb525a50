#pragma once

#include <cstdint>

#include "base/units.h"

namespace spindown {

// Decides whether the event loop busy-polls before it blocks. Polling saves the wakeup of a core,
// which dominates the latency of a small request; see journal/event-loop.md. A busy process that
// originates calls polls if few are in progress, so that latency limits their rate, or if so many
// share the cost that it is small for each. One that serves calls follows its callers. Polling is
// suspended when polls time out, as they do if the peers wait for disks or cores.
class PollingPolicy {
 public:
  static constexpr Duration kPollTimeout = 1ms;

  // Counts a wait that starts at `now`, and returns whether it should begin with a poll.
  bool BeginWait(TimePoint now);
  void RecordPollTimeout(TimePoint now);

  void BeginOutgoingCall();
  void EndOutgoingCall() { --concurrency_; }
  void RecordIncomingCall(bool is_polling_advised);
  // Whether the calls of the previous window justified polling. Outgoing calls carry this.
  bool is_polling_advised() const { return is_polling_advised_; }

 private:
  struct Window {
    TimePoint start_time;
    uint32_t wait_count = 0;
    uint32_t timeout_count = 0;
    uint32_t outgoing_count = 0;
    uint32_t concurrent_outgoing_count = 0;
    uint32_t incoming_count = 0;
    uint32_t advised_incoming_count = 0;

    bool JustifiesPolling(Duration elapsed) const;
  };

  uint32_t concurrency_ = 0;
  Window window_;
  bool is_polling_advised_ = false;
  bool is_polling_ = false;
  TimePoint resume_time_;
  Duration backoff_{};
};

}  // namespace spindown
