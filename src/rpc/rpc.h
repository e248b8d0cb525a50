#pragma once

// Typed calls over a Network. A request is an aggregate with `static constexpr Method kMethod` and
// `using Response`. A message that carries volume data also defines `GetDataSize()`. The
// server sets the `handling_time` of a response that has this field.

#include <array>
#include <functional>
#include <memory>
#include <utility>

#include "rpc/method.h"
#include "runtime/clock.h"
#include "runtime/network.h"
#include "runtime/task.h"

namespace spindown {

template <typename Body>
class TypedMessage final : public Message {
 public:
  explicit TypedMessage(Body&& body) : body_(std::move(body)) {}

  static MessagePtr Wrap(Body&& body) { return std::make_unique<TypedMessage>(std::move(body)); }
  static Body&& Unwrap(Message& message) {
    return std::move(static_cast<TypedMessage&>(message).body_);
  }
  static Result<MessagePtr> WrapResult(Result<Body>&& body) {
    if (!body) return ForwardError(body);
    return Wrap(*std::move(body));
  }
  static Result<MessagePtr> Decode(std::string_view fields, Payload attachment) {
    return WrapResult(DecodeProtobuf<Body>(fields, std::move(attachment)));
  }

  void Encode(ProtobufEncoder& encoder) const override { encoder.Write(body_); }
  MessagePtr Clone() const override { return Wrap(Body(body_)); }
  uint64_t GetDataSize() const override {
    if constexpr (requires { body_.GetDataSize(); }) return body_.GetDataSize();
    return 0;
  }

 private:
  Body body_;
};

// A call in flight. `co_await` yields Result<Response>, once. It can be dropped without awaiting.
template <typename Response>
class PendingCall : public Future<Result<MessagePtr>> {
 public:
  explicit PendingCall(Future future) : Future(std::move(future)) {}

  // NOLINTNEXTLINE(bugprone-derived-method-shadowing-base-method): it unwraps the base's result.
  auto operator co_await() const {
    using Base = decltype(Future::operator co_await());
    struct Awaiter : Base {
      Result<Response> await_resume() const {
        const Result<MessagePtr> message = Base::await_resume();
        if (!message) return ForwardError(message);
        return TypedMessage<Response>::Unwrap(**message);
      }
    };
    return Awaiter{Future::operator co_await()};
  }
};

// Sends `request` immediately; see Network::Call for the failure behaviour.
template <typename Request, typename Response = Request::Response>
PendingCall<Response> CallPeer(Network& network, PeerId peer, Request request,
                               CallTimeout timeout) {
  return PendingCall<Response>(network.Call(peer, std::to_underlying(Request::kMethod),
                                            TypedMessage<Request>::Wrap(std::move(request)),
                                            &TypedMessage<Response>::Decode, timeout));
}

template <typename Response>
concept TimedResponse = requires(Response response) { response.handling_time; };

// Answers one request. Destroying it without an answer fails the call with kUnavailable.
template <typename Response>
class Reply {
 public:
  explicit Reply(std::unique_ptr<Responder> responder, const Clock* clock = nullptr)
      : responder_(std::move(responder)) {
    if constexpr (TimedResponse<Response>) {
      if (clock != nullptr) arrival_ = {clock, clock->GetTime()};
    }
  }

  // The time since the request arrived, or zero if the server has no clock.
  Duration GetHandlingTime() const
    requires TimedResponse<Response>
  {
    return arrival_.clock == nullptr ? 0s : arrival_.clock->GetTime() - arrival_.time;
  }

  // See Responder. Both require an unanswered request.
  bool IsCongested() const { return responder_->IsCongested(); }
  Task<> AwaitSendCapacity() { return responder_->AwaitSendCapacity(); }

  // Call at most once.
  void Send(Result<Response> response) {
    if constexpr (TimedResponse<Response>) {
      if (response) response->handling_time = GetHandlingTime();
    }
    std::exchange(responder_, nullptr)
        ->Respond(TypedMessage<Response>::WrapResult(std::move(response)));
  }

 private:
  struct Arrival {
    const Clock* clock = nullptr;
    TimePoint time;
  };

  std::unique_ptr<Responder> responder_;
  Arrival arrival_;
};

// Dispatches the requests of one process. Handlers start inline, in arrival order. The state that
// they use must stay valid for as long as the event loop can deliver a request to this server.
class RpcServer final : public RequestHandler {
 public:
  // `model_clock` measures the `handling_time` of responses.
  explicit RpcServer(Network& network, const Clock* model_clock = nullptr)
      : network_(network), model_clock_(model_clock) {
    network_.SetHandler(this);
  }
  RpcServer(const RpcServer&) = delete;
  RpcServer& operator=(const RpcServer&) = delete;
  ~RpcServer() override { network_.SetHandler(nullptr); }

  // `handler` is void(Request, Reply<Request::Response>). It needs no coroutine frame.
  template <typename Request, typename Handler>
  void RegisterCallback(Handler handler) {
    methods_[std::to_underlying(Request::kMethod)] = {
        &TypedMessage<Request>::Decode,
        [this, handler = std::move(handler)](Message& request,
                                             std::unique_ptr<Responder> responder) {
          handler(TypedMessage<Request>::Unwrap(request),
                  Reply<typename Request::Response>(std::move(responder), model_clock_));
        }};
  }

  // `handler` is Task<Result<Request::Response>>(Request), with the request by value. Its tasks
  // run in `scope`.
  template <typename Request, typename Handler>
  void RegisterTask(TaskScope& scope, Handler handler) {
    RegisterCallback<Request>(
        [&scope, handler = std::move(handler)](Request&& request, auto reply) {
          scope.Spawn(SendResult(handler(std::move(request)), std::move(reply)));
        });
  }

  MessageDecoder FindDecoder(MethodId method) const override {
    return method < methods_.size() ? methods_[method].decoder : nullptr;
  }
  void HandleRequest(MethodId method, MessagePtr request,
                     std::unique_ptr<Responder> responder) override {
    methods_[method].handler(*request, std::move(responder));
  }

 private:
  struct MethodEntry {
    MessageDecoder decoder = nullptr;
    std::function<void(Message&, std::unique_ptr<Responder>)> handler;
  };

  template <typename Response>
  static Task<> SendResult(Task<Result<Response>> task, Reply<Response> reply) {
    reply.Send(co_await task);
  }

  Network& network_;
  const Clock* model_clock_;
  std::array<MethodEntry, kMethodLimit> methods_;
};

}  // namespace spindown
