#pragma once

#include "base/result.h"

namespace spindown {

// True if the peer's host has no process on that port. kUnavailable also covers a failed name
// lookup and a failed TLS handshake, which say nothing about the process. Only its message
// distinguishes a refused connection.
inline bool IsConnectionRefused(const Error& error) {
  return error.code == ErrorCode::kUnavailable && (error.message.contains("Connection refused") ||
                                                   error.message.contains("connection refused"));
}

}  // namespace spindown
