#pragma once

#include <chrono>

#include "base/units.h"

namespace spindown {

// Determines when a call fails with kTimeout.
struct CallTimeout {
  // Bounds the total time of the call.
  template <typename Rep, typename Period>
  // NOLINTNEXTLINE(google-explicit-constructor): most callers pass a plain duration.
  constexpr CallTimeout(std::chrono::duration<Rep, Period> total) : duration(total) {}

  constexpr Duration GetFirstCheckDelay() const {
    return counts_only_silence ? duration / 2 : duration;
  }

  Duration duration;
  bool counts_only_silence = false;
};

// The call times out only if the peer sends no response to any call or ping for `duration`, or if
// the request or its response is lost. It thus outlasts any queue of a busy peer or link, so that
// a retry never competes with the original. Requires a handler that eventually responds.
constexpr CallTimeout MakeSilenceTimeout(Duration duration) {
  CallTimeout timeout(duration);
  timeout.counts_only_silence = true;
  return timeout;
}

// The calls to one peer share their pings.
inline constexpr Duration kMinPingInterval = 50ms;

struct SilenceCheck {
  bool has_expired = false;
  bool needs_ping = false;
  Duration next_check_delay{};
};

// `silence` is the time since the call's start or the peer's last response, whichever is later.
constexpr SilenceCheck CheckSilence(Duration silence, Duration timeout) {
  const bool needs_ping = silence >= timeout / 2;
  return {.has_expired = silence >= timeout,
          .needs_ping = needs_ping,
          .next_check_delay = (needs_ping ? timeout : timeout / 2) - silence};
}

}  // namespace spindown
