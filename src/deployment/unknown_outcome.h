#pragma once

#include <string_view>

#include "base/result.h"

namespace spindown {

inline constexpr std::string_view kUnknownOutcomeSuffix = " (the operation may have taken effect)";

// True if an API request that is not idempotent has failed after it may have reached a leader.
template <typename T>
bool IsOutcomeUnknown(const Result<T>& result) {
  return !result && result.error().message.ends_with(kUnknownOutcomeSuffix);
}

}  // namespace spindown
