#pragma once

#include "base/result.h"
#include "runtime/clock.h"
#include "runtime/task.h"

namespace spindown {

// A handshake outlasts an election or an overload of the metadata store. This is below the default
// gateway.handshake_timeout_seconds, so that the client learns the cause of a longer outage.
inline constexpr Duration kLookupTimeout = 20s;

// Awaits `start_lookup()` again after each transport error, until kLookupTimeout has passed or
// `has_fallback()` returns true.
template <typename StartLookup, typename HasFallback>
auto RetryLookup(Clock& clock, StartLookup start_lookup, HasFallback has_fallback)
    -> decltype(start_lookup()) {
  constexpr Duration kRetryDelay = 100ms;
  const TimePoint deadline = clock.GetTime() + kLookupTimeout;
  for (;; co_await clock.SleepFor(kRetryDelay)) {
    auto result = co_await start_lookup();
    if (!IsTransportError(result) || has_fallback() || clock.GetTime() >= deadline) {
      co_return result;
    }
  }
}

template <typename StartLookup>
auto RetryLookup(Clock& clock, StartLookup start_lookup) {
  return RetryLookup(clock, std::move(start_lookup), [] { return false; });
}

}  // namespace spindown
