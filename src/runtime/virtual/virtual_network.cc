#include "runtime/virtual/virtual_network.h"

#include <algorithm>
#include <memory>
#include <utility>

namespace spindown {
namespace {

using ResponsePromise = Promise<Result<MessagePtr>>;

// The shortest time between two scans for expired calls.
constexpr Duration kWatchdogInterval = 25ms;

class ResponsePacket final : public DetachedTimer, public Pooled {
 public:
  ResponsePacket(ResponsePromise promise, Result<MessagePtr>&& response)
      : promise_(std::move(promise)), response_(std::move(response)) {}

 private:
  void Fire() override {
    promise_.SetValue(std::move(response_));
    delete this;
  }

  ResponsePromise promise_;
  Result<MessagePtr> response_;
};

void ScheduleArrival(VirtualFabric& fabric, std::unique_ptr<DetachedTimer> packet,
                     PeerId destination, TimePoint arrival_time) {
  fabric.scheduler().Arm(*packet.release(), arrival_time, fabric.GetHost(destination).timer_group);
}

// A request in flight, which becomes its own Responder on arrival.
class RequestPacket final : public DetachedTimer, public Responder {
 public:
  RequestPacket(VirtualFabric& fabric, PeerId client, PeerId server, MethodId method,
                MessagePtr request, ResponsePromise promise)
      : fabric_(fabric),
        client_(client),
        server_(server),
        method_(method),
        request_(std::move(request)),
        promise_(std::move(promise)) {}

  ~RequestPacket() override {
    if (needs_response_) {
      SendResponse(MakeError(ErrorCode::kUnavailable, "connection refused or reset by the peer"));
    }
  }

  void Respond(Result<MessagePtr> response) override { SendResponse(std::move(response)); }

 private:
  void Fire() override {
    std::unique_ptr<Responder> responder(this);
    needs_response_ = true;
    RequestHandler* const handler = fabric_.GetHost(server_).handler;
    if (handler == nullptr || handler->FindDecoder(method_) == nullptr) return;
    handler->HandleRequest(method_, std::move(request_), std::move(responder));
  }

  void SendResponse(Result<MessagePtr>&& response) {
    promise_.Prefetch();
    needs_response_ = false;
    const uint64_t size = response ? (*response)->GetDataSize() : 0;
    SPINDOWN_CHECK(size <= kMaxMessageSize);
    const std::optional<TimePoint> arrival_time = fabric_.Transmit(server_, client_, size);
    if (!arrival_time) return;
    ScheduleArrival(fabric_,
                    std::make_unique<ResponsePacket>(std::move(promise_), std::move(response)),
                    client_, *arrival_time);
  }

  VirtualFabric& fabric_;
  PeerId client_;
  PeerId server_;
  MethodId method_;
  bool needs_response_ = false;
  MessagePtr request_;
  ResponsePromise promise_;
};

}  // namespace

VirtualNetwork::VirtualNetwork(VirtualFabric& fabric, std::string address)
    : fabric_(fabric), address_(std::move(address)), host_(fabric.ResolveHost(address_)) {
  fabric_.GetHost(host_).is_powered = true;
}

VirtualNetwork::~VirtualNetwork() {
  if (is_armed()) fabric_.scheduler().Disarm(*this);
}

Future<Result<MessagePtr>> VirtualNetwork::Call(PeerId peer, MethodId method, MessagePtr request,
                                                MessageDecoder /*response_decoder*/,
                                                Duration timeout) {
  const ResponsePromise promise;
  const TimePoint now = fabric_.scheduler().now();
  if (timeout < TimePoint::max() - now) TrackCall({promise, now + timeout});

  const uint64_t size = request->GetDataSize();
  SPINDOWN_CHECK(size <= kMaxMessageSize);
  const std::optional<TimePoint> arrival_time = fabric_.Transmit(host_, peer, size);
  if (!arrival_time) return promise.GetFuture();

  const auto send_request = [&](MessagePtr message, TimePoint time) {
    ScheduleArrival(
        fabric_,
        std::make_unique<RequestPacket>(fabric_, host_, peer, method, std::move(message), promise),
        peer, time);
  };
  if (const auto delay = fabric_.DrawDuplicateDelay(); delay && peer != host_) {
    send_request(request->Clone(), *arrival_time + *delay);
  }
  send_request(std::move(request), *arrival_time);
  return promise.GetFuture();
}

void VirtualNetwork::TrackCall(TrackedCall call) {
  if (calls_.size() >= erase_threshold_) EraseCompletedCalls();
  if (call.deadline < watchdog_deadline_ - kWatchdogInterval) ArmWatchdog(call.deadline);
  calls_.push_back(std::move(call));
}

void VirtualNetwork::ArmWatchdog(TimePoint deadline) {
  if (is_armed()) fabric_.scheduler().Disarm(*this);
  watchdog_deadline_ = deadline;
  fabric_.scheduler().Arm(*this, deadline, GetTimerGroup());
}

void VirtualNetwork::Fire() {
  const TimePoint now = fabric_.scheduler().now();
  for (const TrackedCall& call : calls_) {
    if (call.deadline <= now && !call.response.is_set()) {
      call.response.SetValue(MakeError(ErrorCode::kTimeout, "call timed out"));
    }
  }
  EraseCompletedCalls();
  watchdog_deadline_ = TimePoint::max();
  if (calls_.empty()) return;
  const TimePoint deadline = std::ranges::min_element(calls_, {}, &TrackedCall::deadline)->deadline;
  ArmWatchdog(std::max(deadline, now + kWatchdogInterval));
}

void VirtualNetwork::EraseCompletedCalls() {
  std::erase_if(calls_, [](const TrackedCall& call) { return call.response.is_set(); });
  erase_threshold_ = (2 * calls_.size()) + 8;
}

}  // namespace spindown
