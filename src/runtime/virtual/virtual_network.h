#pragma once

#include <string>
#include <vector>

#include "runtime/network.h"
#include "runtime/virtual/virtual_fabric.h"

namespace spindown {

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
                                  MessageDecoder response_decoder, Duration timeout) override;

  PeerId host() const { return host_; }
  TimerGroupId GetTimerGroup() const { return fabric_.GetHost(host_).timer_group; }

 private:
  struct TrackedCall {
    Promise<Result<MessagePtr>> response;
    TimePoint deadline;
  };

  // The inherited Timer is the watchdog for the deadlines of all calls.
  void TrackCall(TrackedCall call);
  void ArmWatchdog(TimePoint deadline);
  void Fire() override;
  void EraseCompletedCalls();

  VirtualFabric& fabric_;
  std::string address_;
  PeerId host_;
  std::vector<TrackedCall> calls_;  // Completed calls are erased lazily.
  size_t erase_threshold_ = 0;
  TimePoint watchdog_deadline_ = TimePoint::max();
};

}  // namespace spindown
