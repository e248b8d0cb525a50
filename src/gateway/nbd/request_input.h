#pragma once

#include <optional>
#include <span>
#include <string>

#include "runtime/posix/byte_stream.h"

namespace spindown::nbd {

// The bytes that a client sends in the transmission phase. One coroutine at a time uses it.
class RequestInput {
 public:
  explicit RequestInput(ByteStream& stream) : stream_(stream) {}

  // See ByteStream.
  Task<Result<>> ReadExactly(std::span<char> destination);
  Task<Result<Payload>> ReadPayload(uint64_t length);

  // For a reader that a buffer limit has paused. Fails if the connection is closed, unless the
  // unread input ends with NBD_CMD_DISC, which obliges the server to execute it.
  Task<Result<>> CheckConnection();
  // Closes the stream, and discards the unread input.
  void Close();

 private:
  Task<Result<>> ReadRemainder(std::span<char> destination);
  Task<Result<Payload>> ReadRemainderAsPayload(uint64_t length);

  ByteStream& stream_;
  // The input that was unread when the client shut down. The socket's receive buffer bounds it.
  std::optional<std::string> remainder_;
  size_t remainder_offset_ = 0;
};

}  // namespace spindown::nbd
