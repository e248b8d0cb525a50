#pragma once

#include <cstdint>

#include "base/units.h"

namespace spindown {

// The processes that the sender of a request advises to poll. The values are in the wire format.
enum class PollingAdvice : uint8_t {
  kNone = 0,
  kWholePath = 1,  // The receiver and the processes that it calls.
  kReceiver = 2,
};

// Decides whether the event loop busy-polls before it blocks. Polling saves the wakeup of a core,
// which dominates the latency of a small request; see journal/event-loop.md. The whole path of a
// busy originator polls if wakeups limit the rate of its calls, which are then few, short and back
// to back, or if so many share the cost that it is small for each. At a lower rate of concurrent
// calls, only their sender and receivers poll. Polling is suspended when polls time out, as they do
// if the peers wait for disks or cores.
class PollingPolicy {
 public:
  static constexpr Duration kPollTimeout = 1ms;

  // Counts a wait that starts at `now`, and returns whether it should begin with a poll.
  bool BeginWait(TimePoint now);
  void RecordPollTimeout(TimePoint now);

  void BeginOutgoingCall();
  void EndOutgoingCall(Duration duration);
  void RecordIncomingCall(PollingAdvice advice);
  // Derived from the calls of the previous window. Outgoing calls carry this.
  PollingAdvice advice() const { return advice_; }

 private:
  struct Window {
    TimePoint start_time;
    uint32_t wait_count = 0;
    uint32_t timeout_count = 0;
    uint32_t outgoing_count = 0;
    uint32_t concurrent_outgoing_count = 0;
    uint32_t long_call_count = 0;
    Duration total_call_duration{};  // Of the outgoing calls that have ended.
    uint32_t incoming_count = 0;
    uint32_t advised_incoming_count = 0;
    uint32_t whole_path_incoming_count = 0;

    bool IsLimitedByWakeups(Duration elapsed) const;
    PollingAdvice SelectAdvice(Duration elapsed) const;
  };

  uint32_t concurrency_ = 0;
  Window window_;
  PollingAdvice advice_ = PollingAdvice::kNone;
  bool is_polling_ = false;
  TimePoint resume_time_;
  Duration backoff_{};
};

}  // namespace spindown
