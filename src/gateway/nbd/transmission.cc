#include "gateway/nbd/transmission.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>

#include "gateway/nbd/evictable_read.h"
#include "gateway/nbd/protocol.h"
#include "gateway/nbd/reply_writer.h"
#include "gateway/nbd/request_input.h"
#include "runtime/semaphore.h"

namespace spindown::nbd {
namespace {

// Each connection has this much memory outside the shared buffer, so that its small requests
// proceed whatever the other connections do.
constexpr uint64_t kPrivateBufferSize = 256 * kKiB;
constexpr uint64_t kMaxQueuedReplySize = 256 * kKiB;
constexpr uint64_t kMaxConcurrentRequestCount = 1024;
// A client that transfers nothing for this long is disconnected if the shared buffer is exhausted.
constexpr Duration kStallTimeout = 5s;
constexpr Duration kConnectionCheckInterval = 1s;

struct Rejection {
  ErrorValue error;
  std::string_view message;
};

// Returns nothing for a command that was not negotiated.
std::optional<uint16_t> GetAllowedFlags(uint16_t command, const NegotiatedExport& negotiated) {
  switch (command) {
    case kCommandRead:
      return kFuaFlag | (negotiated.has_structured_replies ? kDontFragmentFlag : 0);
    case kCommandWrite:
    case kCommandFlush:
    case kCommandTrim:
      return kFuaFlag;
    case kCommandWriteZeroes:
      return kFuaFlag | kNoHoleFlag | kFastZeroFlag;
    case kCommandBlockStatus:
      if (!negotiated.contexts.empty()) return kFuaFlag | kRequestOneFlag;
      return std::nullopt;
    default:
      return std::nullopt;
  }
}

uint64_t GetPayloadSize(const Request& request) {
  return request.type == kCommandRead || request.type == kCommandWrite ? request.length.value() : 0;
}

// The VolumeConnection checks the remaining constraints on the range.
std::optional<Rejection> ValidateRequest(const Request& request,
                                         const NegotiatedExport& negotiated) {
  const std::optional<uint16_t> allowed_flags = GetAllowedFlags(request.type, negotiated);
  if (!allowed_flags) return Rejection{kErrorInvalid, "the command was not negotiated"};
  if ((request.flags & ~*allowed_flags) != 0) {
    return Rejection{kErrorInvalid, "a flag is invalid for the command"};
  }
  if (negotiated.volume->is_read_only() &&
      (request.type == kCommandWrite || request.type == kCommandWriteZeroes ||
       request.type == kCommandTrim)) {
    return Rejection{kErrorPermission, "a snapshot is read-only"};
  }
  if (request.type == kCommandFlush && request.range() != ByteRange{}) {
    return Rejection{kErrorInvalid, "the offset and length of a flush must be 0"};
  }
  if (GetPayloadSize(request) > kMaxPayloadSize) {
    return Rejection{request.HasFlag(kDontFragmentFlag) ? kErrorOverflow : kErrorInvalid,
                     "the length exceeds the maximum payload size"};
  }
  if ((request.type == kCommandWrite || request.type == kCommandWriteZeroes) &&
      !ByteRange{0, negotiated.volume->size()}.Contains(request.range())) {
    return Rejection{kErrorNoSpace, "the write extends beyond the end of the volume"};
  }
  return std::nullopt;
}

ErrorValue ToErrorValue(ErrorCode code) {
  if (code == ErrorCode::kInvalidArgument) return kErrorInvalid;
  return code == ErrorCode::kNoSpace ? kErrorNoSpace : kErrorIo;
}

class Transmission {
 public:
  explicit Transmission(const TransmissionOptions& options)
      : options_(options),
        stream_(options.stream),
        volume_(*options.negotiated.volume),
        replies_(stream_, options.negotiated.has_structured_replies),
        connection_buffer_(options.config.connection_buffer_size) {}

  Task<Result<>> ServeRequests() {
    TaskScope monitor_scope;
    monitor_scope.Spawn(CloseOnStall());
    while (true) {
      Request request;
      Result<> result = co_await input_.ReadExactly(ViewWritableBytes(request));
      if (!result) co_return result;
      if (request.magic != kRequestMagic) {
        co_return MakeError(ErrorCode::kCorrupt, "invalid request magic {:#x}",
                            request.magic.value());
      }
      if (request.type == kCommandDisconnect) break;
      const std::optional<Rejection> rejection = ValidateRequest(request, options_.negotiated);
      result = co_await (rejection ? RejectRequest(request, *rejection) : StartRequest(request));
      if (!result) co_return result;
    }
    co_await request_scope_.Join();
    co_return co_await WaitForClient(stream_.Flush(0));
  }

 private:
  struct Reservation {
    Semaphore::Permit connection_bytes;
    // One of these two covers the data.
    Semaphore::Permit private_memory;
    BufferPool::Lease shared_memory;
  };

  Task<Result<>> RejectRequest(Request request, Rejection rejection) {
    for (uint64_t remaining = request.type == kCommandWrite ? request.length.value() : 0;
         remaining > 0;) {
      const auto discarded = co_await input_.ReadPayload(std::min(remaining, kPrivateBufferSize));
      if (!discarded) co_return ForwardError(discarded);
      remaining -= discarded->size();
    }
    replies_.SendError(request, rejection.error, rejection.message);
    co_return co_await stream_.Flush(kMaxQueuedReplySize);
  }

  Task<Result<>> StartRequest(Request request) {
    const uint64_t size = GetPayloadSize(request);
    const uint64_t cost =
        std::max(size, options_.config.connection_buffer_size / kMaxConcurrentRequestCount);
    const Promise<Reservation> promise;
    const Future<Reservation> reserved = promise.GetFuture();
    TaskScope scope;
    scope.Spawn(ReserveMemory(size, cost, promise));
    while (!reserved.is_ready()) {
      if (co_await options_.clock.WaitFor(reserved.completed(), kConnectionCheckInterval)) break;
      if (Result<> open = co_await input_.CheckConnection(); !open) co_return open;
    }
    Reservation reservation = co_await reserved;

    Result<Payload> data;
    if (request.type == kCommandWrite) data = co_await WaitForClient(input_.ReadPayload(size));
    if (!data) co_return ForwardError(data);
    request_scope_.Spawn(ServeRequest(request, *std::move(data), std::move(reservation)));
    co_return Result<>();
  }

  Task<> ReserveMemory(uint64_t size, uint64_t connection_cost, Promise<Reservation> reserved) {
    Reservation reservation;
    reservation.connection_bytes = co_await connection_buffer_.Acquire(connection_cost);
    if (size <= private_buffer_.available()) {
      reservation.private_memory = co_await private_buffer_.Acquire(size);
    } else {
      reservation.shared_memory =
          co_await options_.shared_buffer.Acquire(volume_.volume_id(), size);
    }
    reserved.SetValue(std::move(reservation));
  }

  Task<> ServeRequest(Request request, Payload data, Reservation reservation) {
    const Result<> result =
        co_await ExecuteRequest(request, std::move(data), reservation.shared_memory);
    if (HasError(result, ErrorCode::kDetached)) co_return CloseFencedConnection(result.error());
    if (!result) {
      replies_.SendError(request, ToErrorValue(result.error().code), result.error().message);
    }
    if (stream_.GetQueuedSize() > kMaxQueuedReplySize) {
      // ServeRequests gets any error of the stream too.
      std::ignore = co_await WaitForClient(stream_.Flush(kMaxQueuedReplySize));
    }
  }

  // Sends the reply only on success.
  Task<Result<>> ExecuteRequest(Request request, Payload data, BufferPool::Lease& lease) {
    if (request.type == kCommandRead) {
      const Result<Payload> read =
          co_await (lease ? ReadEvictably(options_.clock, volume_, request.range(),
                                          options_.shared_buffer, lease)
                          : volume_.Read(request.range()));
      if (!read) co_return ForwardError(read);
      replies_.SendData(request, *read);
    } else if (request.type == kCommandBlockStatus) {
      co_return co_await SendBlockStatus(request);
    } else if (request.type == kCommandFlush) {
      replies_.SendSuccess(request);  // Every acknowledged write is already durable.
    } else {
      const Result<> written =
          co_await (request.type == kCommandWrite ? volume_.Write(request.offset, std::move(data))
                                                  : volume_.WriteZeros(request.range()));
      if (!written) co_return written;
      replies_.SendSuccess(request);
    }
    co_return Result<>();
  }

  // After a failure, the error chunk ends the reply.
  Task<Result<>> SendBlockStatus(Request request) {
    const std::vector<std::string>& contexts = options_.negotiated.contexts;
    for (uint32_t id = 1; id <= contexts.size(); ++id) {
      const std::string& context = contexts[id - 1];
      const bool is_bitmap = context != kAllocationContext;
      const auto ranges = co_await (
          is_bitmap ? volume_.GetChanges(request.range(), context.substr(kDirtyBitmapPrefix.size()))
                    : volume_.GetAllocation(request.range()));
      if (!ranges) co_return ForwardError(ranges);
      replies_.SendBlockStatus(request, {id, is_bitmap, id == contexts.size()}, *ranges);
      if (stream_.GetQueuedSize() > kMaxQueuedReplySize) {
        std::ignore = co_await WaitForClient(stream_.Flush(kMaxQueuedReplySize));
      }
    }
    co_return Result<>();
  }

  // Awaits a transfer that holds memory for as long as the client delays it.
  template <typename T>
  Task<T> WaitForClient(Task<T> transfer) {
    if (pending_transfer_count_++ == 0) transfer_started_.NotifyOne();
    T result = co_await transfer;
    --pending_transfer_count_;
    ++completed_transfer_count_;
    co_return result;
  }

  Task<> CloseOnStall() {
    uint64_t previous_count = 0;
    do {
      if (pending_transfer_count_ == 0) co_await transfer_started_.Wait();
      previous_count = pending_transfer_count_ > 0 ? completed_transfer_count_ : UINT64_MAX;
      co_await options_.clock.SleepFor(kStallTimeout);
    } while (completed_transfer_count_ != previous_count || !options_.shared_buffer.has_waiters());
    spdlog::warn("disconnected NBD client {}: it is stalled and gateway.buffer_size is exhausted",
                 stream_.GetPeerAddress());
    stream_.Close();
  }

  // A client resends the unanswered requests after it reconnects, but an error would reach its
  // user.
  void CloseFencedConnection(const Error& error) {
    if (stream_.IsOpen()) {
      spdlog::warn("disconnected NBD client {}: {}", stream_.GetPeerAddress(), error.message);
    }
    stream_.Close();
  }

  TransmissionOptions options_;
  ByteStream& stream_;
  VolumeConnection& volume_;
  RequestInput input_{stream_};
  ReplyWriter replies_;
  Semaphore connection_buffer_;
  Semaphore private_buffer_{kPrivateBufferSize};
  uint64_t pending_transfer_count_ = 0;
  uint64_t completed_transfer_count_ = 0;
  WaitQueue transfer_started_;
  TaskScope request_scope_;
};

}  // namespace

Task<Result<>> RunTransmission(TransmissionOptions options) {
  Transmission transmission(options);
  co_return co_await transmission.ServeRequests();
}

}  // namespace spindown::nbd
