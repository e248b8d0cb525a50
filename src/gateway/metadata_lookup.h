#pragma once

#include "base/result.h"
#include "runtime/task.h"

namespace spindown {

// One metadata read can time out while etcd replaces a paused leader.
inline constexpr int kMaxLookupCount = 3;

// Awaits `start_lookup()` until it succeeds or fails with kNotFound, at most kMaxLookupCount times.
template <typename StartLookup>
auto RetryLookup(StartLookup start_lookup) -> decltype(start_lookup()) {
  for (int count = 1;; ++count) {
    auto result = co_await start_lookup();
    if (result || HasError(result, ErrorCode::kNotFound) || count == kMaxLookupCount) {
      co_return result;
    }
  }
}

}  // namespace spindown
