#include "runtime/posix/byte_stream.h"

#include <algorithm>

namespace spindown {

Task<Result<>> ByteStream::ReadExactly(std::span<char> destination) {
  while (!destination.empty()) {
    const Result<size_t> size = co_await ReadSome(destination);
    if (!size) co_return ForwardError(size);
    destination = destination.subspan(*size);
  }
  co_return {};
}

Task<Result<Payload>> ByteStream::ReadPayload(uint64_t length) {
  if (length == 0) co_return Payload();
  BufferPtr buffer = Buffer::Allocate(length);
  const Result<> filled = co_await ReadExactly(buffer->bytes());
  if (!filled) co_return ForwardError(filled);
  co_return Payload::FromBuffer(std::move(buffer), 0, length);
}

Task<Result<>> ByteStream::FlushPrefix(uint64_t max_remaining_size) {
  const uint64_t excess_size = GetQueuedSize() - std::min(GetQueuedSize(), max_remaining_size);
  co_return co_await WaitUntilSent(GetSentSize() + excess_size);
}

}  // namespace spindown
