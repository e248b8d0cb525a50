#include "gateway/nbd/request_input.h"

#include "gateway/nbd/protocol.h"

namespace spindown::nbd {
namespace {

constexpr size_t kChunkSize = 64 * kKiB;

bool EndsWithDisconnect(std::string_view input) {
  Request request;
  if (input.size() < sizeof(request)) return false;
  input.copy(ViewWritableBytes(request).data(), sizeof(request), input.size() - sizeof(request));
  return request.magic == kRequestMagic && request.type == kCommandDisconnect;
}

std::unexpected<Error> MakeClosedError() {
  return MakeError(ErrorCode::kUnavailable, "the client closed the connection");
}

}  // namespace

Task<Result<>> RequestInput::ReadExactly(std::span<char> destination) {
  return remainder_ ? ReadRemainder(destination) : stream_.ReadExactly(destination);
}

Task<Result<Payload>> RequestInput::ReadPayload(uint64_t length) {
  return remainder_ ? ReadRemainderAsPayload(length) : stream_.ReadPayload(length);
}

Task<Result<>> RequestInput::CheckConnection() {
  if (stream_.IsOpen()) co_return Result<>();
  if (!remainder_) {
    remainder_.emplace();
    std::string chunk(kChunkSize, '\0');
    Result<size_t> size = 0;
    for (; size; size = co_await stream_.ReadSome(chunk)) remainder_->append(chunk, 0, *size);
    if (!EndsWithDisconnect(*remainder_)) co_return ForwardError(size);
  }
  co_return EndsWithDisconnect(*remainder_) ? Result<>() : MakeClosedError();
}

void RequestInput::Close() {
  stream_.Close();
  remainder_.emplace();
  remainder_offset_ = 0;
}

Task<Result<>> RequestInput::ReadRemainder(std::span<char> destination) {
  const size_t size = remainder_->copy(destination.data(), destination.size(), remainder_offset_);
  remainder_offset_ += size;
  co_return size == destination.size() ? Result<>() : MakeClosedError();
}

Task<Result<Payload>> RequestInput::ReadRemainderAsPayload(uint64_t length) {
  std::string bytes(length, '\0');
  const Result<> filled = co_await ReadRemainder(bytes);
  if (!filled) co_return ForwardError(filled);
  co_return Payload::FromBytes(bytes);
}

}  // namespace spindown::nbd
