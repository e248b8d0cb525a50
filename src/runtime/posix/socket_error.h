#pragma once

#include <algorithm>
#include <array>
#include <cerrno>

#include "base/result.h"

namespace spindown {

// Returns kTimeout for an `errno` value that does not show that the peer's process is gone.
inline ErrorCode ClassifySocketError(int error_number) {
  constexpr std::array kInconclusiveErrors = {ETIMEDOUT, EHOSTUNREACH, ENETUNREACH,   EHOSTDOWN,
                                              ENETDOWN,  EACCES,       EADDRNOTAVAIL, EMFILE,
                                              ENFILE,    ENOBUFS,      ENOMEM};
  const bool is_timeout = std::ranges::count(kInconclusiveErrors, error_number) > 0;
  return is_timeout ? ErrorCode::kTimeout : ErrorCode::kUnavailable;
}

}  // namespace spindown
