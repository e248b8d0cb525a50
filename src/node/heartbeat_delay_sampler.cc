#include "node/heartbeat_delay_sampler.h"

#include <algorithm>
#include <array>
#include <span>

namespace spindown {
namespace {

constexpr size_t kRoundTripCount = 8;

}  // namespace

Task<> HeartbeatDelaySampler::RunLoop(Duration interval) {
  std::array<Duration, kRoundTripCount> round_trip_times{};
  for (size_t count = 0;;) {
    const Duration start_cpu_time = GetCpuTime();
    const TimePoint deadline = clock_.GetTime() + interval;
    co_await clock_.SleepUntil(deadline);
    const Duration lateness = clock_.GetTime() - deadline;
    const std::optional<Duration> round_trip_time = std::exchange(round_trip_time_, std::nullopt);
    if (!round_trip_time) continue;
    round_trip_times[count++ % kRoundTripCount] = *round_trip_time;
    if (2 * (GetCpuTime() - start_cpu_time) > interval + lateness) continue;
    sample_ = lateness +
              std::ranges::min(std::span(round_trip_times).first(std::min(count, kRoundTripCount)));
  }
}

}  // namespace spindown
