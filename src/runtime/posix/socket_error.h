#pragma once

#include <sys/types.h>
#include <algorithm>
#include <array>

#include <cerrno>
#include <system_error>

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

// Converts the return value of a non-blocking transfer. The result is 0 if it would block.
inline Result<size_t> CheckTransfer(ssize_t size) {
  if (size >= 0) return size;
  if (errno == EAGAIN || errno == EINTR) return 0;
  return MakeError(ClassifySocketError(errno), "{}", std::generic_category().message(errno));
}

}  // namespace spindown
