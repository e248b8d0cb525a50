#include "gateway/volume_session.h"

#include <boost/smart_ptr/make_local_shared.hpp>

#include <algorithm>
#include <vector>

#include "base/prefetch.h"
#include "rpc/volume_messages.h"

namespace spindown {
namespace {

// For requests that the manager answers from memory.
constexpr RetryPolicy kQueryRetryPolicy{.first_attempt_timeout = 2500ms, .is_io_error_final = true};
// Lets a read outlast an overlapping write that is refused at the request timeout.
constexpr Duration kWriteRefusalSlack = 20s;

struct ConnectionState {
  std::shared_ptr<VolumeSession> session;
  std::shared_ptr<Attachment> attachment;
  uint64_t number = 0;
  // Set by the first write. Even on a gateway that holds the volume, that write needs a takeover:
  // the client may have abandoned a write on another gateway that noted the current generation.
  uint64_t required_takeover_count = 0;
  bool is_closed = false;
  // The client used this connection after the connections up to this number had opened. The maximum
  // disables liveness probes.
  uint64_t probed_number = UINT64_MAX;
  uint64_t required_probed_number = 0;
  WaitQueue probe_state_changed;
};

template <typename T>
Task<> StoreResult(Task<T> task, T& result) {
  result = co_await task;
}

// Runs `make_task(part)` concurrently for each part of `range` that fits one request, and returns
// the results in offset order.
template <typename T, typename MakeTask>
Task<std::vector<Result<T>>> RunForEachPart(ByteRange range, MakeTask make_task) {
  std::vector<Result<T>> results(DivideRoundingUp(range.length, kMaxVolumeRequestSize));
  TaskScope scope;
  for (uint64_t offset = range.offset; Result<T>& result : results) {
    const ByteRange part{offset, std::min(kMaxVolumeRequestSize, range.end() - offset)};
    scope.Spawn(StoreResult(make_task(part), result));
    offset = part.end();
  }
  co_await scope.Join();
  co_return results;
}

Task<Result<ReadVolumeResponse>> SendRead(VolumeSession& session, ByteRange range,
                                          TimePoint issue_time) {
  return session.channel.Call(ReadVolumeRequest{.range = range}, session.read_retry_policy,
                              issue_time);
}

Task<Result<ReadVolumeResponse>> SendSplitRead(VolumeSession& session, ByteRange range,
                                               TimePoint issue_time) {
  const auto parts = co_await RunForEachPart<ReadVolumeResponse>(
      range, [&](ByteRange part) { return SendRead(session, part, issue_time); });
  ReadVolumeResponse response;
  for (const auto& part : parts) {
    if (!part) co_return ForwardError(part);
    response.data.Append(part->data);
  }
  co_return response;
}

Task<Result<>> SendSplitWrite(Attachment& attachment, ByteRange range, Payload data,
                              TimePoint issue_time) {
  const auto parts = co_await RunForEachPart<void>(range, [&](ByteRange part) {
    return attachment.SendWrite(part, data.Slice(part.offset - range.offset, part.length),
                                issue_time);
  });
  for (const Result<>& part : parts) {
    if (!part) co_return part;
  }
  co_return Result<>();
}

Task<> WaitForLivenessProbe(ConnectionState& connection) {
  const uint64_t required_number = connection.session->newest_writer_number;
  connection.required_probed_number = required_number;
  connection.probe_state_changed.NotifyAll();
  while (connection.probed_number < required_number && !connection.is_closed) {
    co_await connection.probe_state_changed.Wait();
  }
}

Task<> RunWrite(boost::local_shared_ptr<ConnectionState> connection, ByteRange range, Payload data,
                Promise<Result<>> promise) {
  VolumeSession& session = *connection->session;
  Attachment& attachment = *connection->attachment;
  const TimePoint issue_time = session.runtime.model_clock.GetTime();
  const UnresolvedWrites::Entry entry(session.unresolved_writes, range);
  session.newest_writer_number = std::max(session.newest_writer_number, connection->number);
  if (connection->probed_number < session.newest_writer_number) {
    co_await WaitForLivenessProbe(*connection);
  }
  for (const UnresolvedWrites::Resolution& conflict : entry.conflicts()) co_await conflict;
  uint64_t& required_count = connection->required_takeover_count;
  if (required_count == 0) required_count = attachment.GetNextTakeoverCount();
  if (attachment.takeover_count() < required_count && !connection->is_closed) {
    if (Result<> result = co_await attachment.TakeOver(required_count); !result) {
      promise.SetValue(std::move(result));
      co_return;
    }
  }
  if (connection->is_closed) {
    session.runtime.probes.RecordHit("gateway.unsent_write_dropped");
    promise.SetValue(MakeError(ErrorCode::kUnavailable, "the connection was closed"));
  } else if (data.size() <= kMaxVolumeRequestSize) {
    promise.SetValue(co_await attachment.SendWrite(range, std::move(data), issue_time));
  } else {
    promise.SetValue(co_await SendSplitWrite(attachment, range, std::move(data), issue_time));
  }
}

class SessionConnection final : public VolumeConnection {
 public:
  SessionConnection(const std::shared_ptr<VolumeSession>& session, uint64_t size)
      : state_(boost::make_local_shared<ConnectionState>(session, session->attachment,
                                                         ++session->last_connection_number)),
        session_(*session),
        size_(size) {
    working_set_.AddObject(*state_);
    working_set_.AddObject(session_);
    working_set_.AddObject(*state_->attachment);
  }
  ~SessionConnection() override { DropUnsentWrites(); }

  VolumeId volume_id() const override { return session_.channel.volume(); }
  uint64_t size() const override { return size_; }

  Task<Result<Payload>> Read(ByteRange range) override {
    if (!IsValidRange(range)) co_return MakeRangeError(range);
    Clock& clock = session_.runtime.model_clock;
    const TimePoint issue_time = clock.GetTime();
    for (const auto& conflict : session_.unresolved_writes.ListConflicts(range)) {
      const Duration timeout = session_.read_retry_policy.total_timeout + kWriteRefusalSlack;
      if (!conflict.is_ready() &&
          !co_await clock.WaitUntil(conflict.completed(), issue_time + timeout)) {
        co_return MakeError(ErrorCode::kTimeout,
                            "a write that overlaps the read at offset {} is still unresolved",
                            range.offset);
      }
    }
    const auto send = range.length <= kMaxVolumeRequestSize ? SendRead : SendSplitRead;
    Result<ReadVolumeResponse> response = co_await send(session_, range, issue_time);
    if (!response) co_return ForwardError(response);
    co_return std::move(response->data);
  }

  Future<Result<>> Write(uint64_t offset, Payload data) override {
    const ByteRange range{offset, data.size()};
    return StartWrite(range, std::move(data));
  }

  Future<Result<>> WriteZeros(ByteRange range) override { return StartWrite(range, {}); }

  Task<Result<std::vector<ByteRange>>> GetAllocation(ByteRange range) override {
    if (!IsValidRange(range)) co_return MakeRangeError(range);
    for (const auto& conflict : session_.unresolved_writes.ListConflicts(range)) co_await conflict;
    auto response =
        co_await session_.channel.Call(GetAllocationRequest{.range = range}, kQueryRetryPolicy);
    if (!response) co_return ForwardError(response);
    co_return std::move(response->allocated);
  }

  Task<> WaitUntilDetached() override {
    while (!state_->attachment->is_lost()) co_await state_->attachment->state_changed().Wait();
  }

  Task<Error> RunLivenessProbes(std::function<Task<Result<>>()> probe) override {
    state_->probed_number = state_->number;
    while (true) {
      while (state_->probed_number >= state_->required_probed_number) {
        co_await state_->probe_state_changed.Wait();
      }
      const uint64_t last_number = session_.last_connection_number;
      if (const Result<> probed = co_await probe(); !probed) {
        DropUnsentWrites();
        co_return probed.error();
      }
      state_->probed_number = last_number;
      state_->probe_state_changed.NotifyAll();
    }
  }

 private:
  void DropUnsentWrites() {
    state_->is_closed = true;
    state_->probe_state_changed.NotifyAll();
  }

  bool IsValidRange(ByteRange range) const {
    return range.length > 0 && (range.offset | range.length) % kSectorSize == 0 &&
           ByteRange{0, size_}.Contains(range);
  }

  std::unexpected<Error> MakeRangeError(ByteRange range) const {
    return MakeError(ErrorCode::kInvalidArgument,
                     "offset {} and length {} are not whole sectors within the volume size {}",
                     range.offset, range.length, size_);
  }

  Future<Result<>> StartWrite(ByteRange range, Payload&& data) {
    working_set_.Prefetch();
    if (!IsValidRange(range)) return MakeReadyFuture<Result<>>(MakeRangeError(range));
    const Promise<Result<>> promise;
    session_.write_scope.Spawn(RunWrite(state_, range, std::move(data), promise));
    return promise.GetFuture();
  }

  boost::local_shared_ptr<ConnectionState> state_;
  VolumeSession& session_;
  uint64_t size_;
  WorkingSet working_set_;  // Of a write.
};

}  // namespace

Task<Result<std::unique_ptr<VolumeConnection>>> OpenConnection(
    std::shared_ptr<VolumeSession> session) {
  const auto opened = co_await session->channel.Call(OpenVolumeRequest{}, kQueryRetryPolicy);
  if (!opened) co_return ForwardError(opened);

  std::shared_ptr<Attachment>& attachment = session->attachment;
  const uint64_t generation = opened->attachment_generation;
  // A higher generation may be the result of this gateway's own takeover in progress.
  while (attachment && attachment->is_taking_over() && attachment->generation() < generation) {
    co_await attachment->state_changed().Wait();
  }
  if (!attachment || attachment->is_lost() || attachment->generation() < generation) {
    if (attachment && attachment->takeover_count() > 0) attachment->MarkLost();
    attachment = std::make_shared<Attachment>(session->runtime, session->channel, generation);
  }
  co_return std::make_unique<SessionConnection>(session, opened->size);
}

}  // namespace spindown
