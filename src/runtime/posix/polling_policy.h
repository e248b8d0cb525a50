#pragma once

#include <cstdint>

#include "base/units.h"

namespace spindown {

// Decides whether the event loop busy-polls before it blocks. Polling saves the wakeup of a core,
// which dominates the latency of a small request; see journal/event-loop.md. It is used only at
// high event rates, and is suspended when polls time out, as they do if the peers wait for disks or
// cores.
class PollingPolicy {
 public:
  static constexpr Duration kPollTimeout = 400us;

  // Counts a wait that starts at `now`, and returns whether it should begin with a poll.
  bool BeginWait(TimePoint now);
  void RecordPollTimeout(TimePoint now);

 private:
  TimePoint window_start_;
  uint32_t wait_count_ = 0;
  uint32_t timeout_count_ = 0;
  bool is_polling_ = false;
  TimePoint resume_time_;
  Duration backoff_{};
};

}  // namespace spindown
