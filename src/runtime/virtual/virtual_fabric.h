#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/random.h"
#include "runtime/network.h"
#include "runtime/virtual/virtual_scheduler.h"

namespace spindown {

struct LinkModel {
  Duration round_trip_time = 200us;  // The median.
  double bits_per_second = 10e9;     // Of each host, in each direction.
  // If it is above the median, round trips are log-normal. A link still delivers in order, so a
  // slow message also delays its successors.
  Duration round_trip_p99{};
};

// Random faults of each message between two different hosts.
struct NetworkFaults {
  double loss_probability = 0;
  double duplication_probability = 0;  // Of a request. The duplicate is delayed.
  double delay_probability = 0;        // Later messages overtake a delayed one.
  Duration max_delay = 100ms;
};

// The hosts of a simulation and the links between them. Each address is a separate host, which
// exists from its first mention. Partitions drop messages silently, at the time of sending.
class VirtualFabric {
 public:
  struct Host {
    TimerGroupId timer_group = kWorldTimerGroup;
    RequestHandler* handler = nullptr;
    bool is_powered = true;
    bool is_isolated = false;
    uint32_t segment = 0;
    Duration send_delay{};
    TimePoint egress_free_time;
    TimePoint ingress_free_time;
    std::vector<std::optional<TimePoint>> last_response_times;  // Indexed by the sender's PeerId.
    std::vector<TimePoint> last_arrival_times;  // Likewise. Only with log-normal round trips.
  };

  VirtualFabric(VirtualScheduler& scheduler, uint64_t seed, LinkModel link);

  // Drops the messages from `source` to `destination`, but not those in the other direction.
  void PartitionOneWay(std::string_view source, std::string_view destination);
  void Partition(std::string_view first, std::string_view second);
  // Partitions `address` from every other host, including the metadata store.
  void Isolate(std::string_view address) { GetHost(ResolveHost(address)).is_isolated = true; }
  // Ends the isolation of `address` and every partition that names it.
  void Reconnect(std::string_view address);
  // Ends every partition and isolation.
  void HealPartitions();
  // Independently of the above, a host reaches only those in its segment. All start in segment 0.
  void SetSegment(std::string_view address, uint32_t segment) {
    GetHost(ResolveHost(address)).segment = segment;
  }

  // A powered host without a process refuses connections. A host without power is silent.
  void SetPowered(std::string_view address, bool is_powered);
  // Adds `delay` to each message that `address` sends to another host.
  void SetSendDelay(std::string_view address, Duration delay);
  // Likewise, but only for the messages from `source` to `destination`.
  void SetLinkDelay(std::string_view source, std::string_view destination, Duration delay);
  void SetFaults(const NetworkFaults& faults) { faults_ = faults; }

  // The remaining methods are for transports.

  PeerId ResolveHost(std::string_view address);
  // The reference is valid until the next ResolveHost.
  Host& GetHost(PeerId host) { return hosts_[std::to_underlying(host)]; }
  // Returns half of a round trip, for both messages of one call.
  Duration DrawPropagationDelay();
  // Queues `size` bytes on both hosts' links. Returns their arrival time, unless they are lost.
  std::optional<TimePoint> Transmit(PeerId source, PeerId destination, uint64_t size,
                                    Duration propagation_delay);
  std::optional<TimePoint> Transmit(PeerId source, PeerId destination, uint64_t size) {
    return Transmit(source, destination, size, DrawPropagationDelay());
  }
  // Returns how much later a duplicate of a request arrives, if the request is duplicated.
  std::optional<Duration> DrawDuplicateDelay();
  VirtualScheduler& scheduler() { return scheduler_; }

 private:
  bool IsReachable(PeerId source, PeerId destination);
  bool DrawFault(double probability) {
    return probability > 0 && random_.DrawBernoulli(probability);
  }
  Duration DrawDelay() { return Duration(random_.DrawBelow(faults_.max_delay.count())); }

  VirtualScheduler& scheduler_;
  Random random_;
  Duration median_propagation_delay_;
  double delay_sigma_;  // Of the logarithm.
  double nanoseconds_per_byte_;
  NetworkFaults faults_;
  std::vector<Host> hosts_;
  std::map<std::string, PeerId, std::less<>> host_ids_;
  std::set<std::pair<PeerId, PeerId>> partitions_;  // Source and destination.
  std::map<std::pair<PeerId, PeerId>, Duration> link_delays_;
};

}  // namespace spindown
