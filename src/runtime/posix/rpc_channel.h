#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "runtime/posix/event_loop.h"
#include "runtime/posix/rpc_frame.h"

namespace spindown {

// The calls of this process to one peer.
class RpcChannel {
 public:
  virtual ~RpcChannel();

  // See Network::Call.
  Future<Result<MessagePtr>> Call(MethodId method, MessagePtr request,
                                  MessageDecoder response_decoder, CallTimeout timeout);
  virtual PeerStatus GetPeerStatus() const = 0;

 protected:
  struct Request {
    CallId call_id = 0;
    MethodId method = 0;
    MessagePtr message;
  };

  explicit RpcChannel(EventLoop& loop);

  virtual void SendRequest(Request request) = 0;
  // Makes a silent peer respond, if it runs.
  virtual void PingPeer() {}

  // These ignore a call that has already completed.
  void CompleteCall(CallId call_id, Result<MessagePtr> result);
  void CompleteCall(Frame& response);
  void FailAllCalls(const Error& error);

  bool IsPending(CallId call_id) const { return calls_.contains(call_id); }
  bool has_pending_calls() const { return !calls_.empty(); }
  CallId last_call_id() const { return last_call_id_; }

 private:
  class CallState;

  Clock& clock_;
  PollingPolicy& polling_policy_;
  CallId last_call_id_ = 0;
  absl::flat_hash_map<CallId, std::unique_ptr<CallState>> calls_;
};

// Passes message objects to the handler of the same process, without encoding them.
class LocalChannel final : public RpcChannel {
 public:
  // `handler` is read for each request, and may be null.
  LocalChannel(EventLoop& loop, RequestHandler* const& handler);

  PeerStatus GetPeerStatus() const override { return {.silence = 0s}; }

 private:
  class LocalResponder;

  void SendRequest(Request request) override;
  Task<> DeliverRequest(Request request);

  RequestHandler* const& handler_;
  TaskScope deliveries_;
};

// Sends calls over one TCP connection. A call opens it if necessary, and it closes when idle. Its
// failure fails the pending calls with kUnavailable.
class RemoteChannel final : public RpcChannel {
 public:
  RemoteChannel(EventLoop& loop, std::string address, std::optional<TlsContext> tls);

  PeerStatus GetPeerStatus() const override;

 private:
  void SendRequest(Request request) override;
  void PingPeer() override;
  void SendPing();
  Task<> RunConnection();
  Task<Result<std::unique_ptr<ByteStream>>> Connect();
  Task<Error> ReadResponses();
  Task<> CloseWhenIdle();

  EventLoop& loop_;
  std::string address_;
  std::optional<TlsContext> tls_;
  std::unique_ptr<ByteStream> stream_;  // Null unless connected.
  std::vector<Request> unsent_requests_;
  std::optional<TimePoint> last_response_time_;
  TimePoint next_ping_time_;
  uint64_t size_since_ping_ = 0;
  TaskScope connection_;
  TaskScope idle_timer_;
};

}  // namespace spindown
