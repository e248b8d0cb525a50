#pragma once

#include <functional>
#include <optional>
#include <utility>

#include "runtime/clock.h"
#include "runtime/task.h"

namespace spindown {

// Measures HeartbeatRequest::previous_delay: the lateness of a periodic timer plus the shortest
// recent round trip of a heartbeat. A shortage of CPU time increases the first, and a slow link the
// second.
//
// A node must not appear slow because of its own duties, or each node that took them over would
// too. So a period in which the event loop ran for over half of the time gives no sample. The
// minimum of the round trips omits the queues that its own bursts of data cause.
class HeartbeatDelaySampler {
 public:
  // Without `get_cpu_time`, the event loop counts as idle.
  HeartbeatDelaySampler(Clock& clock, std::function<Duration()> get_cpu_time)
      : clock_(clock), get_cpu_time_(std::move(get_cpu_time)) {}

  // Takes a sample after each `interval` that has a round trip. Never completes.
  Task<> RunLoop(Duration interval);
  // Requires a heartbeat whose size and queueing are comparable between nodes.
  void RecordRoundTrip(Duration round_trip_time) { round_trip_time_ = round_trip_time; }
  std::optional<Duration> TakeSample() { return std::exchange(sample_, std::nullopt); }

 private:
  Duration GetCpuTime() const { return get_cpu_time_ ? get_cpu_time_() : Duration(); }

  Clock& clock_;
  std::function<Duration()> get_cpu_time_;
  std::optional<Duration> round_trip_time_;
  std::optional<Duration> sample_;
};

}  // namespace spindown
