#include "runtime/posix/rpc_listener.h"

#include <spdlog/spdlog.h>

#include "runtime/posix/rpc_frame.h"

namespace spindown {
namespace {

constexpr uint64_t kMaxConnectionCount = 8192;
constexpr uint64_t kMaxQueuedResponseSize = 64 * kMiB;
constexpr uint64_t kCongestionSize = 4 * kMiB;
constexpr Duration kDrainPollInterval = 1ms;
// A congested connection is closed if its peer reads nothing for this time.
constexpr Duration kDrainTimeout = 10s;

// Referenced by its reader and by each unanswered request.
struct Connection : boost::intrusive_ref_counter<Connection, boost::thread_unsafe_counter> {
  Connection(Clock& loop_clock, std::unique_ptr<ByteStream> accepted)
      : clock(loop_clock), stream(std::move(accepted)) {}

  uint64_t GetSentSize() const { return response_size - stream->GetQueuedSize(); }

  Clock& clock;
  std::unique_ptr<ByteStream> stream;
  uint64_t response_size = 0;  // Of all sent and queued responses.
  Semaphore drain_lock{1};
  GatewayAuthorizer authorize_request = nullptr;  // Null if the peer is a member.
  bool has_logged_refusal = false;
};

using ConnectionPtr = boost::intrusive_ptr<Connection>;

class RemoteResponder final : public Responder {
 public:
  RemoteResponder(ConnectionPtr connection, CallId call_id)
      : connection_(std::move(connection)), call_id_(call_id) {}
  ~RemoteResponder() override {
    if (connection_) Respond(MakeDroppedRequestError());
  }

  void Respond(Result<MessagePtr> response) override {
    const uint64_t queued_size = connection_->stream->GetQueuedSize();
    SendResponseFrame(*connection_->stream, call_id_, response);
    connection_->response_size += connection_->stream->GetQueuedSize() - queued_size;
    connection_.reset();
  }

  bool IsCongested() const override {
    return connection_->drain_lock.available() == 0 ||
           connection_->stream->GetQueuedSize() > kCongestionSize;
  }

  Task<> AwaitSendCapacity() override {
    const Semaphore::Permit permit = co_await connection_->drain_lock.Acquire();
    Connection& connection = *connection_;
    // Later responses that do not wait cannot delay this one.
    const uint64_t end_position = connection.response_size;
    TimePoint progress_time = connection.clock.GetTime();
    while (connection.GetSentSize() + kCongestionSize < end_position) {
      const uint64_t sent_size = connection.GetSentSize();
      co_await connection.clock.SleepFor(kDrainPollInterval);
      const TimePoint now = connection.clock.GetTime();
      if (connection.GetSentSize() != sent_size) progress_time = now;
      if (now - progress_time >= kDrainTimeout) co_return connection.stream->Close();
    }
  }

 private:
  ConnectionPtr connection_;
  CallId call_id_;
};

Result<MessagePtr> DecodeRequest(const RequestHandler* handler, Frame& frame) {
  if (frame.kind != FrameKind::kRequest) {
    return MakeError(ErrorCode::kCorrupt, "expected a request frame, received a response");
  }
  const Result<MessageDecoder> decoder = FindRequestDecoder(handler, frame.method);
  if (!decoder) return ForwardError(decoder);
  return (*decoder)(frame.fields, std::move(frame.attachment));
}

Result<> AuthorizeRequest(Connection& connection, MethodId method, const Message& request) {
  Result<> authorized = connection.authorize_request(method, request);
  if (!authorized && !std::exchange(connection.has_logged_refusal, true)) {
    spdlog::warn("refusing a request of {:?} from {}: {}", connection.stream->GetPeerName(),
                 connection.stream->GetPeerAddress(), authorized.error().message);
  }
  return authorized;
}

void DispatchRequest(RequestHandler* handler, const ConnectionPtr& connection, Frame& frame) {
  Result<MessagePtr> request = connection->use_count() <= kMaxCallsPerConnection
                                   ? DecodeRequest(handler, frame)
                                   : MakeError(ErrorCode::kUnavailable, "the peer is overloaded");
  if (request && connection->authorize_request != nullptr) {
    const Result<> authorized = AuthorizeRequest(*connection, frame.method, **request);
    if (!authorized) request = ForwardError(authorized);
  }
  auto responder = std::make_unique<RemoteResponder>(connection, frame.call_id);
  if (request) {
    handler->HandleRequest(frame.method, *std::move(request), std::move(responder));
  } else {
    responder->Respond(std::move(request));
  }
}

}  // namespace

Result<MessageDecoder> FindRequestDecoder(const RequestHandler* handler, MethodId method) {
  const MessageDecoder decoder = handler != nullptr ? handler->FindDecoder(method) : nullptr;
  if (decoder != nullptr) return decoder;
  return MakeError(ErrorCode::kUnavailable, "the peer does not serve method {}", method);
}

std::unexpected<Error> MakeDroppedRequestError() {
  return MakeError(ErrorCode::kUnavailable, "the peer dropped the request");
}

RpcListener::RpcListener(EventLoop& loop, std::unique_ptr<Listener> listener,
                         std::optional<TlsContext> tls, GatewayAuthorizer authorize_gateway,
                         RequestHandler* const& handler)
    : loop_(loop),
      listener_(std::move(listener)),
      tls_(std::move(tls)),
      authorize_gateway_(authorize_gateway),
      handler_(handler),
      connection_slots_(kMaxConnectionCount) {
  tasks_.Spawn(AcceptConnections());
}

Task<> RpcListener::AcceptConnections() {
  while (true) {
    Semaphore::Permit permit = co_await connection_slots_.Acquire();
    std::unique_ptr<ByteStream> stream = co_await listener_->Accept();
    tasks_.Spawn(ServeConnection(std::move(stream), std::move(permit)));
  }
}

Task<> RpcListener::ServeConnection(std::unique_ptr<ByteStream> stream,
                                    [[maybe_unused]] Semaphore::Permit permit) {
  ByteStream& peer = *stream;
  const ConnectionPtr connection(new Connection(loop_.clock(), std::move(stream)));
  Frame frame;
  Result<> status = co_await AuthenticatePeer(peer);
  if (tls_ && !peer.IsClientMember()) connection->authorize_request = authorize_gateway_;
  while (status) {
    status = co_await ReadFrame(peer, frame);
    if (!status) break;
    loop_.polling_policy().RecordIncomingCall(frame.polling_advice);
    DispatchRequest(handler_, connection, frame);
    status = co_await peer.Flush(kMaxQueuedResponseSize);
  }
  if (!HasError(status, ErrorCode::kUnavailable)) {
    spdlog::warn("closing the RPC connection from {}: {}", peer.GetPeerAddress(),
                 status.error().message);
  }
  peer.Close();
}

Task<Result<>> RpcListener::AuthenticatePeer(ByteStream& stream) {
  if (!tls_) co_return {};
  stream.SetDeadline(loop_.clock().GetTime() + kRpcHandshakeTimeout);
  const Result<> status = co_await stream.AcceptTls(
      *tls_, authorize_gateway_ != nullptr ? ClientAuthentication::kMemberOrGatewayCertificate
                                           : ClientAuthentication::kMemberCertificate);
  stream.SetDeadline(TimePoint::max());
  co_return status;
}

}  // namespace spindown
