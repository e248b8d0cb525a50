#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <expected>
#include <string>
#include <utility>

namespace spindown {

// Part of the wire format: append new codes at the end.
enum class ErrorCode : uint8_t {
  kInvalidArgument,
  kNotFound,
  kAlreadyExists,
  kUnavailable,  // The peer is unreachable or not ready. The operation may have taken effect.
  kTimeout,      // The operation may have taken effect, or may still take effect.
  kConflict,     // A compare-and-swap or another precondition failed. Nothing changed.
  kNoSpace,
  kIoError,
  kCorrupt,  // A checksum mismatch or malformed encoded data.
  kUnsupportedVersion,
  kPermissionDenied,
  kFenced,         // The request's epoch is lower than the volume's epoch.
  kWrongBoot,      // The request names a boot ID other than the node's current one.
  kOutOfOrder,     // The request skips a log index, or arrived after its successor.
  kStaleHome,      // The home's durable watermark is lower than the request requires.
  kNotManager,     // The node does not manage the volume in the request's epoch.
  kNotLeader,      // The controller is not the elected leader.
  kDetached,       // A newer connection writes to the volume, or this one was fenced.
  kLimitExceeded,  // A documented limit or a queue bound was reached.
};

struct Error {
  ErrorCode code = ErrorCode::kUnavailable;
  std::string message;
};

template <typename T = void>
using Result = std::expected<T, Error>;

template <typename... Arguments>
std::unexpected<Error> MakeError(ErrorCode code, fmt::format_string<Arguments...> format,
                                 Arguments&&... arguments) {
  return std::unexpected(
      Error{.code = code, .message = fmt::format(format, std::forward<Arguments>(arguments)...)});
}

// Converts the error of a failed `result` to the error of any other Result type.
template <typename T>
std::unexpected<Error> ForwardError(const Result<T>& result) {
  return std::unexpected(result.error());
}

template <typename T>
bool HasError(const Result<T>& result, ErrorCode code) {
  return !result && result.error().code == code;
}

// True if `result` shows that no answer arrived, as opposed to an error from the peer.
template <typename T>
bool IsTransportError(const Result<T>& result) {
  return HasError(result, ErrorCode::kTimeout) || HasError(result, ErrorCode::kUnavailable);
}

}  // namespace spindown
