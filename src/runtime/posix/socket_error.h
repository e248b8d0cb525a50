#pragma once

#include <cerrno>

#include "base/result.h"

namespace spindown {

// Returns kTimeout for an `errno` value that does not show that the peer's process is gone.
inline ErrorCode ClassifySocketError(int error_number) {
  const bool is_timeout =
      error_number == ETIMEDOUT || error_number == EHOSTUNREACH || error_number == ENETUNREACH;
  return is_timeout ? ErrorCode::kTimeout : ErrorCode::kUnavailable;
}

}  // namespace spindown
