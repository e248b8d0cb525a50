#include "gateway/nbd/transmission.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>

#include "gateway/nbd/evictable_read.h"
#include "gateway/nbd/protocol.h"
#include "gateway/nbd/reply_writer.h"
#include "gateway/nbd/request_input.h"
#include "gateway/nbd/waiting_reads.h"
#include "metadata/snapshot_records.h"
#include "runtime/semaphore.h"

namespace spindown::nbd {
namespace {

// Each connection has this much memory outside the shared buffer, so that its small requests
// proceed whatever the other connections do.
constexpr uint64_t kPrivateBufferSize = 256 * kKiB;
constexpr uint64_t kMaxQueuedReplySize = 256 * kKiB;
constexpr uint64_t kMaxConcurrentRequestCount = 1024;
// While the shared buffer is exhausted, a client is disconnected if it neither completes a pending
// transfer nor transfers kMinProgressSize within this time.
constexpr Duration kStallTimeout = 5s;
constexpr uint64_t kMinProgressSize = 64 * kKiB;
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

bool IsUpdate(const Request& request) {
  return request.type == kCommandWrite || request.type == kCommandWriteZeroes ||
         request.type == kCommandTrim;
}

uint64_t GetMemorySize(const Request& request, const VolumeConnection& volume) {
  if (request.type != kCommandBlockStatus) return GetPayloadSize(request);
  constexpr uint64_t kChunkSize = ReplyWriter::kMaxDescriptorCount * 2 * sizeof(Uint32);
  // The map of a snapshot accumulates over several calls, with up to one range for two units.
  const uint64_t range_count =
      volume.is_read_only() ? request.length / (2 * kMaxSnapshotUnitSize) : 0;
  return kChunkSize + (range_count * sizeof(ByteRange));
}

// The VolumeConnection checks the remaining constraints on the range.
std::optional<Rejection> ValidateRequest(const Request& request,
                                         const NegotiatedExport& negotiated) {
  const std::optional<uint16_t> allowed_flags = GetAllowedFlags(request.type, negotiated);
  if (!allowed_flags) return Rejection{kErrorInvalid, "the command was not negotiated"};
  if ((request.flags & ~*allowed_flags) != 0) {
    return Rejection{kErrorInvalid, "a flag is invalid for the command"};
  }
  if (negotiated.volume->is_read_only() && IsUpdate(request)) {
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

Task<> HoldLease(BufferPool::Lease lease, Future<Result<>> write_outcome) {
  std::ignore = co_await write_outcome;
  lease.reset();
}

class Transmission {
 public:
  explicit Transmission(const TransmissionOptions& options)
      : options_(options),
        stream_(options.stream),
        volume_(*options.negotiated.volume),
        replies_(stream_, options.negotiated.has_structured_replies),
        connection_buffer_(options.config.connection_buffer_size),
        waiting_reads_(options.clock, options.shared_buffer, volume_.volume_id(),
                       options.config.buffer_size / 4) {}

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
    monitor_scope.Spawn(MonitorOutput());
    co_await update_scope_.Join();
    co_await query_scope_.Join();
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
    co_await FlushReply();
    co_return Result<>();
  }

  Task<Result<>> StartRequest(Request request) {
    const uint64_t size = GetMemorySize(request, volume_);
    const uint64_t cost =
        std::max(size, options_.config.connection_buffer_size / kMaxConcurrentRequestCount);
    const Promise<Reservation> promise;
    const Future<Reservation> reserved = promise.GetFuture();
    Semaphore::Permit connection_bytes;
    TaskScope scope;
    scope.Spawn(ReserveMemory(size, cost, connection_bytes, promise));
    while (!reserved.is_ready()) {
      waiting_reads_.ReleaseConnectionBuffer();
      if (co_await options_.clock.WaitFor(reserved.completed(), kConnectionCheckInterval)) break;
      if (Result<> open = co_await input_.CheckConnection(); !open) co_return open;
      CancelUnanswerableQueries();
    }
    scope.CancelAll();
    Reservation reservation = co_await reserved;
    reservation.connection_bytes = std::move(connection_bytes);

    Result<Payload> data;
    if (request.type == kCommandWrite) data = co_await WaitForClient(input_.ReadPayload(size));
    if (!data) co_return ForwardError(data);
    if (IsUpdate(request) || can_reply_) {
      (IsUpdate(request) ? update_scope_ : query_scope_)
          .Spawn(ServeRequest(request, *std::move(data), std::move(reservation)));
    }
    co_return Result<>();
  }

  // Takes private memory if it is free, and otherwise whichever memory is granted first.
  Task<> ReserveMemory(uint64_t size, uint64_t connection_cost, Semaphore::Permit& connection_bytes,
                       Promise<Reservation> reserved) {
    connection_bytes = co_await connection_buffer_.Acquire(connection_cost);
    TaskScope scope;
    if (size <= kPrivateBufferSize) scope.Spawn(ReservePrivateMemory(size, reserved));
    if (reserved.is_set()) co_return;
    BufferPool::Lease lease = co_await options_.shared_buffer.Acquire(volume_.volume_id(), size);
    reserved.SetValue({.shared_memory = std::move(lease)});
  }

  Task<> ReservePrivateMemory(uint64_t size, Promise<Reservation> reserved) {
    Semaphore::Permit permit = co_await private_buffer_.Acquire(size);
    reserved.SetValue({.private_memory = std::move(permit)});
  }

  Task<> ServeRequest(Request request, Payload data, Reservation reservation) {
    const Result<> result = co_await ExecuteRequest(request, std::move(data), reservation);
    if (HasError(result, ErrorCode::kDetached)) co_return CloseFencedConnection(result.error());
    if (!result) {
      replies_.SendError(request, ToErrorValue(result.error().code), result.error().message);
    }
    co_await FlushReply();
  }

  // Waits until at most kMaxQueuedReplySize of the replies so far are unsent.
  Task<> FlushReply() {
    if (stream_.GetQueuedSize() <= kMaxQueuedReplySize) co_return;
    // ServeRequests gets any error of the stream too, after the remaining input.
    std::ignore = co_await WaitForClient(stream_.FlushPrefix(kMaxQueuedReplySize));
  }

  // Sends the reply only on success.
  Task<Result<>> ExecuteRequest(Request request, Payload data, Reservation& reservation) {
    BufferPool::Lease& lease = reservation.shared_memory;
    GrantLease& grant_lease = options_.grant_lease;
    if (grant_lease.HasExpired()) co_await grant_lease.WaitForRenewal();
    if (request.type == kCommandRead) {
      WaitingReads::Read waiting{.size = request.length,
                                 .connection_bytes = reservation.connection_bytes};
      waiting_reads_.AddRead(waiting);
      const Result<Payload> read =
          co_await (lease ? ReadEvictably(options_.clock, volume_, request.range(),
                                          options_.shared_buffer, lease)
                          : volume_.Read(request.range()));
      if (!read) co_return ForwardError(read);
      if (grant_lease.HasExpired()) co_await grant_lease.WaitForRenewal();
      replies_.SendData(request, *read);
    } else if (request.type == kCommandBlockStatus) {
      co_return co_await SendBlockStatus(request);
    } else if (request.type == kCommandFlush) {
      if (Result<> flushed = co_await volume_.Flush(); !flushed) co_return flushed;
      replies_.SendSuccess(request);
    } else {
      const Future<Result<>> outcome = request.type == kCommandWrite
                                           ? volume_.Write(request.offset, std::move(data))
                                           : volume_.WriteZeros(request.range());
      const absl::Cleanup retain_lease = [&] {
        if (outcome.is_ready() || !lease) return;
        options_.lease_scope.Spawn(HoldLease(std::move(lease), outcome));
      };
      const Result<> written = co_await outcome;
      if (!written) co_return written;
      replies_.SendSuccess(request);
    }
    co_return Result<>();
  }

  // After a failure, the error chunk ends the reply.
  Task<Result<>> SendBlockStatus(Request request) {
    const std::vector<std::string>& contexts = options_.negotiated.contexts;
    for (uint32_t id = 1; id <= contexts.size(); ++id) {
      if (id > 1) co_await FlushReply();  // The reservation covers one chunk.
      const std::string& context = contexts[id - 1];
      const bool is_bitmap = context != kAllocationContext;
      const auto ranges = co_await (
          is_bitmap ? volume_.GetChanges(request.range(), context.substr(kDirtyBitmapPrefix.size()))
                    : volume_.GetAllocation(request.range()));
      if (!ranges) co_return ForwardError(ranges);
      replies_.SendBlockStatus(request, {id, is_bitmap, id == contexts.size()}, *ranges);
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

  // A query can wait indefinitely, and has no effect but its reply.
  void CancelUnanswerableQueries() {
    can_reply_ = stream_.CanSend();
    if (!can_reply_) query_scope_.CancelAll();
  }

  Task<> MonitorOutput() {
    while (can_reply_) {
      co_await options_.clock.SleepFor(kConnectionCheckInterval);
      CancelUnanswerableQueries();
    }
  }

  // Counts transferred bytes, and kMinProgressSize for each completed transfer.
  uint64_t GetProgressSize() const {
    return stream_.GetDeliveredSize() + stream_.GetReceivedSize() +
           (completed_transfer_count_ * kMinProgressSize);
  }

  Task<> CloseOnStall() {
    uint64_t required_size = 0;
    do {
      if (pending_transfer_count_ == 0) co_await transfer_started_.Wait();
      required_size = pending_transfer_count_ > 0 ? GetProgressSize() + kMinProgressSize : 0;
      co_await options_.clock.SleepFor(kStallTimeout);
    } while (GetProgressSize() >= required_size || !options_.shared_buffer.has_waiters());
    spdlog::warn("disconnected NBD client {}: it is stalled and gateway.buffer_size is exhausted",
                 stream_.GetPeerAddress());
    InterruptConnection();
  }

  // A client resends the unanswered requests after it reconnects, but an error would reach its
  // user.
  void CloseFencedConnection(const Error& error) {
    if (stream_.IsOpen()) {
      spdlog::warn("disconnected NBD client {}: {}", stream_.GetPeerAddress(), error.message);
    }
    InterruptConnection();
  }

  void InterruptConnection() {
    volume_.MarkInterrupted();
    input_.Close();
  }

  TransmissionOptions options_;
  ByteStream& stream_;
  VolumeConnection& volume_;
  RequestInput input_{stream_};
  ReplyWriter replies_;
  Semaphore connection_buffer_;
  WaitingReads waiting_reads_;
  Semaphore private_buffer_{kPrivateBufferSize};
  uint64_t pending_transfer_count_ = 0;
  uint64_t completed_transfer_count_ = 0;
  WaitQueue transfer_started_;
  bool can_reply_ = true;
  TaskScope update_scope_;
  TaskScope query_scope_;
};

}  // namespace

Task<Result<>> RunTransmission(TransmissionOptions options) {
  Transmission transmission(options);
  co_return co_await transmission.ServeRequests();
}

}  // namespace spindown::nbd
