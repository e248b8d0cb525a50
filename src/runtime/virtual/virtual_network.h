#pragma once

#include <map>
#include <string>
#include <vector>

#include "runtime/network.h"
#include "runtime/virtual/virtual_fabric.h"

namespace spindown {

// The request, the responder and the response of a call each refer to this. If none of them is left
// and the call is incomplete, a message was lost.
struct DeliveryToken : Pooled,
                       boost::intrusive_ref_counter<DeliveryToken, boost::thread_unsafe_counter> {};
using DeliveryTokenPtr = boost::intrusive_ptr<DeliveryToken>;

// The Network of one virtual process. It passes message objects without encoding them.
class VirtualNetwork final : public Network, private Timer {
 public:
  // Powers the host of `address` on. A host runs one process at a time.
  VirtualNetwork(VirtualFabric& fabric, std::string address);
  ~VirtualNetwork() override;

  const std::string& GetLocalAddress() const override { return address_; }
  PeerId ResolvePeer(std::string_view address) override { return fabric_.ResolveHost(address); }
  void SetHandler(RequestHandler* handler) override { fabric_.GetHost(host_).handler = handler; }
  Future<Result<MessagePtr>> Call(PeerId peer, MethodId method, MessagePtr request,
                                  MessageDecoder response_decoder, CallTimeout timeout) override;
  PeerStatus GetPeerStatus(PeerId peer) const override;

  PeerId host() const { return host_; }
  TimerGroupId GetTimerGroup() const { return fabric_.GetHost(host_).timer_group; }

 private:
  struct TrackedCall {
    Promise<Result<MessagePtr>> response;
    TimePoint deadline;  // Of the next check.
    // The rest is set only for a silence timeout.
    DeliveryTokenPtr token;
    PeerId peer{};
    TimePoint start_time;
    Duration timeout{};
  };

  // The inherited Timer is the watchdog for the deadlines of all calls.
  void TrackCall(TrackedCall call);
  void ArmWatchdog(TimePoint deadline);
  void Fire() override;
  // Returns false if `call` has timed out.
  bool ExtendDeadline(TrackedCall& call);
  void PingPeer(PeerId peer);
  void EraseCompletedCalls();

  VirtualFabric& fabric_;
  std::string address_;
  PeerId host_;
  std::vector<TrackedCall> calls_;  // Completed calls are erased lazily.
  std::map<PeerId, TimePoint> next_ping_times_;
  size_t erase_threshold_ = 0;
  TimePoint watchdog_deadline_ = TimePoint::max();
};

}  // namespace spindown
