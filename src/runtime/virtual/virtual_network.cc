#include "runtime/virtual/virtual_network.h"

#include <algorithm>
#include <memory>
#include <utility>

namespace spindown {
namespace {

using ResponsePromise = Promise<Result<MessagePtr>>;

// The shortest time between two scans for expired calls.
constexpr Duration kWatchdogInterval = 25ms;

constexpr MethodId kPingMethod = UINT16_MAX;  // Its refusal is the response.
constexpr Duration kBacklogTime = 10ms;

// What the packets of one call share.
struct CallRoute {
  VirtualFabric& fabric;
  PeerId client;
  PeerId server;
  Duration propagation_delay;
  ResponsePromise promise;
  DeliveryTokenPtr token;
};

class ResponsePacket final : public DetachedTimer, public Pooled {
 public:
  ResponsePacket(CallRoute route, Result<MessagePtr>&& response)
      : route_(std::move(route)), response_(std::move(response)) {}

 private:
  void Fire() override {
    auto& times = route_.fabric.GetHost(route_.client).last_response_times;
    const size_t index = std::to_underlying(route_.server);
    if (index >= times.size()) times.resize(index + 1);
    times[index] = route_.fabric.scheduler().now();
    route_.promise.SetValue(std::move(response_));
    delete this;
  }

  CallRoute route_;
  Result<MessagePtr> response_;
};

void ScheduleArrival(VirtualFabric& fabric, std::unique_ptr<DetachedTimer> packet,
                     PeerId destination, TimePoint arrival_time) {
  fabric.scheduler().Arm(*packet.release(), arrival_time, fabric.GetHost(destination).timer_group);
}

// A request in flight, which becomes its own Responder on arrival.
class RequestPacket final : public DetachedTimer, public Responder {
 public:
  RequestPacket(CallRoute route, MethodId method, MessagePtr request)
      : route_(std::move(route)), method_(method), request_(std::move(request)) {}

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
    RequestHandler* const handler = route_.fabric.GetHost(route_.server).handler;
    if (handler == nullptr || handler->FindDecoder(method_) == nullptr) return;
    handler->HandleRequest(method_, std::move(request_), std::move(responder));
  }

  void SendResponse(Result<MessagePtr>&& response) {
    route_.promise.Prefetch();
    needs_response_ = false;
    const uint64_t size = response ? (*response)->GetDataSize() : 0;
    SPINDOWN_CHECK(size <= kMaxMessageSize);
    VirtualFabric& fabric = route_.fabric;
    const PeerId client = route_.client;
    const std::optional<TimePoint> arrival_time =
        fabric.Transmit(route_.server, client, size, route_.propagation_delay);
    if (!arrival_time) return;
    ScheduleArrival(fabric,
                    std::make_unique<ResponsePacket>(std::move(route_), std::move(response)),
                    client, *arrival_time);
  }

  CallRoute route_;
  MethodId method_;
  bool needs_response_ = false;
  MessagePtr request_;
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
                                                CallTimeout timeout) {
  const ResponsePromise promise;
  const TimePoint now = fabric_.scheduler().now();
  const DeliveryTokenPtr token(timeout.counts_only_silence ? new DeliveryToken : nullptr);
  if (timeout.duration < TimePoint::max() - now) {
    TrackCall({promise, now + timeout.GetFirstCheckDelay(), token, peer, now, timeout.duration});
  }

  const uint64_t size = request->GetDataSize();
  SPINDOWN_CHECK(size <= kMaxMessageSize);
  const Duration propagation_delay = fabric_.DrawPropagationDelay();
  const std::optional<TimePoint> arrival_time =
      fabric_.Transmit(host_, peer, size, propagation_delay);
  if (!arrival_time) return promise.GetFuture();

  const auto send_request = [&](MessagePtr message, TimePoint time) {
    ScheduleArrival(fabric_,
                    std::make_unique<RequestPacket>(
                        CallRoute{fabric_, host_, peer, propagation_delay, promise, token}, method,
                        std::move(message)),
                    peer, time);
  };
  if (const auto delay = fabric_.DrawDuplicateDelay(); delay && peer != host_) {
    send_request(request->Clone(), *arrival_time + *delay);
  }
  send_request(std::move(request), *arrival_time);
  return promise.GetFuture();
}

PeerStatus VirtualNetwork::GetPeerStatus(PeerId peer) const {
  const TimePoint now = fabric_.scheduler().now();
  const VirtualFabric::Host& host = fabric_.GetHost(host_);
  const size_t index = std::to_underlying(peer);
  const std::optional<TimePoint> time =
      index < host.last_response_times.size() ? host.last_response_times[index] : std::nullopt;
  return {
      .silence = time ? now - *time : Duration::max(),
      .has_send_backlog = std::max(host.egress_free_time, fabric_.GetHost(peer).ingress_free_time) >
                          now + kBacklogTime};
}

bool VirtualNetwork::ExtendDeadline(TrackedCall& call) {
  if (!call.token) return false;
  const TimePoint now = fabric_.scheduler().now();
  const bool is_lost = call.token->use_count() == 1;
  const Duration silence = is_lost ? Duration::max() : GetPeerStatus(call.peer).silence;
  const SilenceCheck check = CheckSilence(std::min(now - call.start_time, silence), call.timeout);
  if (check.has_expired) return false;
  if (check.needs_ping) PingPeer(call.peer);
  call.deadline = now + check.next_check_delay;
  return true;
}

void VirtualNetwork::PingPeer(PeerId peer) {
  const TimePoint now = fabric_.scheduler().now();
  if (now < next_ping_times_[peer]) return;
  next_ping_times_[peer] = now + kMinPingInterval;
  const Duration delay = fabric_.DrawPropagationDelay();
  if (const std::optional<TimePoint> arrival_time = fabric_.Transmit(host_, peer, 0, delay)) {
    ScheduleArrival(fabric_,
                    std::make_unique<RequestPacket>(CallRoute{fabric_, host_, peer, delay},
                                                    kPingMethod, nullptr),
                    peer, *arrival_time);
  }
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
  for (TrackedCall& call : calls_) {
    if (call.deadline <= now && !call.response.is_set() && !ExtendDeadline(call)) {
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
