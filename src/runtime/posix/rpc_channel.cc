#include "runtime/posix/rpc_channel.h"

#include "runtime/posix/rpc_listener.h"
#include "runtime/posix/tcp.h"

namespace spindown {
namespace {

// Both are short, so that a new connection replaces TCP's exponential backoff after a partition.
constexpr Duration kConnectTimeout = 1500ms;
constexpr Duration kStallTimeout = 3s;
constexpr Duration kIdleTimeout = 60s;
constexpr uint64_t kMaxQueuedRequestSize = 256 * kMiB;
constexpr Duration kUnreachableDelay = 100ms;
// A longer send queue has a ping after each part of this size, so a peer that reads is not silent.
constexpr uint64_t kBacklogSize = kMiB;
// No release serves this method, so the peer's listener answers it at once with an error.
constexpr MethodId kPingMethod = UINT16_MAX;

class PingMessage final : public Message {
 public:
  void Encode(ProtobufEncoder& /*encoder*/) const override {}
  MessagePtr Clone() const override { return std::make_unique<PingMessage>(); }
  uint64_t GetDataSize() const override { return 0; }
};

// The controller takes kUnavailable as evidence of a lost process, and may then reset its server.
Error ToCallError(const Error& error) {
  return {error.code == ErrorCode::kTimeout ? ErrorCode::kTimeout : ErrorCode::kUnavailable,
          error.message};
}

}  // namespace

class RpcChannel::CallState final : public Timer, public Pooled {
 public:
  CallState(RpcChannel& channel, CallId call_id, MessageDecoder decoder, CallTimeout timeout)
      : channel_(channel),
        call_id_(call_id),
        decoder_(decoder),
        timeout_(timeout),
        start_time_(channel.clock_.GetTime()) {
    channel_.clock_.Arm(*this, start_time_ + timeout.GetFirstCheckDelay());
    channel_.polling_policy_.BeginOutgoingCall();
  }
  ~CallState() override {
    if (is_armed()) channel_.clock_.Disarm(*this);
    channel_.polling_policy_.EndOutgoingCall(channel_.clock_.GetTime() - start_time_);
  }

  MessageDecoder decoder() const { return decoder_; }
  const Promise<Result<MessagePtr>>& promise() const { return promise_; }

 private:
  void Fire() override {
    if (timeout_.counts_only_silence && !promise_.is_abandoned()) {
      const TimePoint now = channel_.clock_.GetTime();
      const SilenceCheck check = CheckSilence(
          std::min(now - start_time_, channel_.GetPeerStatus().silence), timeout_.duration);
      if (!check.has_expired) {
        if (check.needs_ping) channel_.PingPeer();
        return channel_.clock_.Arm(*this, now + check.next_check_delay);
      }
    }
    channel_.CompleteCall(call_id_, MakeError(ErrorCode::kTimeout, "RPC timed out"));
  }

  RpcChannel& channel_;
  CallId call_id_;
  MessageDecoder decoder_;
  CallTimeout timeout_;
  TimePoint start_time_;
  Promise<Result<MessagePtr>> promise_;
};

RpcChannel::RpcChannel(EventLoop& loop)
    : clock_(loop.clock()), polling_policy_(loop.polling_policy()) {}

RpcChannel::~RpcChannel() = default;

Future<Result<MessagePtr>> RpcChannel::Call(MethodId method, MessagePtr request,
                                            MessageDecoder response_decoder, CallTimeout timeout) {
  if (calls_.size() >= kMaxCallsPerConnection) {
    return MakeReadyFuture<Result<MessagePtr>>(
        MakeError(ErrorCode::kUnavailable, "{} calls to the peer are pending", calls_.size()));
  }
  const CallId call_id = ++last_call_id_;
  auto call = std::make_unique<CallState>(*this, call_id, response_decoder, timeout);
  Future<Result<MessagePtr>> response = call->promise().GetFuture();
  calls_.emplace(call_id, std::move(call));
  SendRequest({call_id, method, std::move(request)});
  return response;
}

void RpcChannel::CompleteCall(CallId call_id, Result<MessagePtr> result) {
  if (auto entry = calls_.extract(call_id)) entry.mapped()->promise().SetValue(std::move(result));
}

void RpcChannel::CompleteCall(Frame& response) {
  if (auto entry = calls_.extract(response.call_id)) {
    entry.mapped()->promise().SetValue(DecodeResponse(response, entry.mapped()->decoder()));
  }
}

void RpcChannel::FailAllCalls(const Error& error) {
  for (const auto& [call_id, call] : std::exchange(calls_, {})) {
    call->promise().SetValue(std::unexpected(error));
  }
}

class LocalChannel::LocalResponder final : public Responder {
 public:
  LocalResponder(LocalChannel& channel, CallId call_id) : channel_(channel), call_id_(call_id) {}
  ~LocalResponder() override {
    if (channel_.IsPending(call_id_)) Respond(MakeDroppedRequestError());
  }

  void Respond(Result<MessagePtr> response) override {
    channel_.CompleteCall(call_id_, std::move(response));
  }

 private:
  LocalChannel& channel_;
  CallId call_id_;
};

LocalChannel::LocalChannel(EventLoop& loop, RequestHandler* const& handler)
    : RpcChannel(loop), handler_(handler) {}

void LocalChannel::SendRequest(Request request) {
  deliveries_.Spawn(DeliverRequest(std::move(request)));
}

Task<> LocalChannel::DeliverRequest(Request request) {
  co_await Yield();
  if (const Result<MessageDecoder> found = FindRequestDecoder(handler_, request.method); !found) {
    CompleteCall(request.call_id, ForwardError(found));
    co_return;
  }
  handler_->HandleRequest(request.method, std::move(request.message),
                          std::make_unique<LocalResponder>(*this, request.call_id));
}

RemoteChannel::RemoteChannel(EventLoop& loop, std::string address, std::optional<TlsContext> tls)
    : RpcChannel(loop), loop_(loop), address_(std::move(address)), tls_(std::move(tls)) {}

void RemoteChannel::SendRequest(Request request) {
  if (!stream_) {
    unsent_requests_.push_back(std::move(request));
    if (connection_.empty()) connection_.Spawn(RunConnection());
    return;
  }
  // A full queue must not fail the probes of a LinkMonitor, or other requests without data.
  const uint64_t max_size =
      kMaxQueuedRequestSize + (request.message->GetDataSize() == 0 ? 2 * kMaxMessageSize : 0);
  const uint64_t queued_size = stream_->GetQueuedSize();
  const Result<> sent =
      queued_size < max_size
          ? SendRequestFrame(*stream_, request.call_id, request.method, *request.message,
                             loop_.polling_policy().advice())
          : MakeError(ErrorCode::kUnavailable, "the send queue to {} is full", address_);
  if (!sent) CompleteCall(request.call_id, ForwardError(sent));
  if (queued_size < kBacklogSize) return;
  size_since_ping_ += stream_->GetQueuedSize() - queued_size;
  if (size_since_ping_ >= kBacklogSize) SendPing();
}

PeerStatus RemoteChannel::GetPeerStatus() const {
  return {.silence = last_response_time_ ? loop_.clock().GetTime() - *last_response_time_
                                         : Duration::max(),
          .has_send_backlog = stream_ && stream_->GetQueuedSize() >= kBacklogSize};
}

void RemoteChannel::PingPeer() {
  const TimePoint now = loop_.clock().GetTime();
  if (!stream_ || now < next_ping_time_) return;
  next_ping_time_ = now + kMinPingInterval;
  SendPing();
}

void RemoteChannel::SendPing() {
  size_since_ping_ = 0;
  // No call has ID 0, and an empty message cannot exceed kMaxMessageSize.
  std::ignore = SendRequestFrame(*stream_, /*call_id=*/0, kPingMethod, PingMessage(),
                                 loop_.polling_policy().advice());
}

Task<> RemoteChannel::RunConnection() {
  Result<std::unique_ptr<ByteStream>> stream = co_await Connect();
  if (!stream) {
    // A missing route fails at once, and callers repeat a call that timed out without a delay.
    if (HasError(stream, ErrorCode::kTimeout)) co_await loop_.clock().SleepFor(kUnreachableDelay);
    unsent_requests_.clear();
    FailAllCalls(ToCallError(stream.error()));
    co_return;
  }
  stream_ = *std::move(stream);
  for (Request& request : std::exchange(unsent_requests_, {})) {
    if (IsPending(request.call_id)) SendRequest(std::move(request));
  }
  idle_timer_.Spawn(CloseWhenIdle());
  const Error error = co_await ReadResponses();
  idle_timer_.CancelAll();
  stream_.reset();
  FailAllCalls(ToCallError(error));
}

Task<Result<std::unique_ptr<ByteStream>>> RemoteChannel::Connect() {
  auto connected = co_await ConnectTcp(loop_, address_, kConnectTimeout, kStallTimeout);
  if (!connected || !tls_) co_return std::move(connected);
  ByteStream& stream = **connected;
  stream.SetDeadline(loop_.clock().GetTime() + kRpcHandshakeTimeout);
  const Result<> secured = co_await stream.ConnectTls(*tls_);
  if (!secured) co_return ForwardError(secured);
  stream.SetDeadline(TimePoint::max());
  co_return std::move(connected);
}

Task<Error> RemoteChannel::ReadResponses() {
  Frame frame;
  while (true) {
    const Result<> received = co_await ReadFrame(*stream_, frame);
    if (!received) co_return received.error();
    last_response_time_ = loop_.clock().GetTime();
    CompleteCall(frame);
  }
}

Task<> RemoteChannel::CloseWhenIdle() {
  for (CallId previous_id = 0; has_pending_calls() || last_call_id() != previous_id;) {
    previous_id = last_call_id();
    co_await loop_.clock().SleepFor(kIdleTimeout);
  }
  connection_.CancelAll();
  stream_.reset();
}

}  // namespace spindown
