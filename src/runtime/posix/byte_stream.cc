#include "runtime/posix/byte_stream.h"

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

}  // namespace spindown
