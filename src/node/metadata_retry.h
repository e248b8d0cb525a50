#pragma once

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "runtime/runtime.h"

namespace spindown {

// Repeats `attempt`, a function that returns Task<Result<T>>, while it fails transiently.
template <typename Attempt>
auto RetryTransientErrors(Runtime& runtime, Attempt attempt) -> decltype(attempt()) {
  constexpr Duration kMinRetryDelay = 20ms;
  constexpr Duration kMaxRetryDelay = 1s;
  bool has_logged = false;
  for (Duration delay = kMinRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
    auto result = co_await attempt();
    if (!IsTransportError(result) && !HasError(result, ErrorCode::kConflict)) {
      co_return result;
    }
    if (delay == kMaxRetryDelay && !std::exchange(has_logged, true)) {
      spdlog::warn("waiting for the metadata store: {}", result.error().message);
    }
    co_await runtime.clock.SleepFor(Duration(runtime.random.DrawBelow(delay.count())));
  }
}

}  // namespace spindown
