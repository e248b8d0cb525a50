#include "runtime/virtual/virtual_fabric.h"

#include <boost/random/normal_distribution.hpp>

#include <algorithm>
#include <cmath>

namespace spindown {
namespace {

constexpr Duration kLoopbackDelay = 5us;
// Bytes of headers and encoded fields that are assumed for each message.
constexpr uint64_t kMessageOverhead = 128;

double ComputeDelaySigma(const LinkModel& link) {
  constexpr double kStandardNormalP99 = 2.3263479;
  if (link.round_trip_p99 <= link.round_trip_time) return 0;
  return std::log(ToSeconds(link.round_trip_p99) / ToSeconds(link.round_trip_time)) /
         kStandardNormalP99;
}

}  // namespace

VirtualFabric::VirtualFabric(VirtualScheduler& scheduler, uint64_t seed, LinkModel link)
    : scheduler_(scheduler),
      random_(seed),
      median_propagation_delay_(link.round_trip_time / 2),
      delay_sigma_(ComputeDelaySigma(link)),
      nanoseconds_per_byte_(8e9 / link.bits_per_second) {}

void VirtualFabric::PartitionOneWay(std::string_view source, std::string_view destination) {
  partitions_.insert({ResolveHost(source), ResolveHost(destination)});
}

void VirtualFabric::Partition(std::string_view first, std::string_view second) {
  PartitionOneWay(first, second);
  PartitionOneWay(second, first);
}

void VirtualFabric::Reconnect(std::string_view address) {
  const PeerId host = ResolveHost(address);
  GetHost(host).is_isolated = false;
  std::erase_if(partitions_,
                [&](const auto& pair) { return pair.first == host || pair.second == host; });
}

void VirtualFabric::HealPartitions() {
  partitions_.clear();
  for (Host& host : hosts_) host.is_isolated = false;
}

void VirtualFabric::SetPowered(std::string_view address, bool is_powered) {
  GetHost(ResolveHost(address)).is_powered = is_powered;
}

void VirtualFabric::SetSendDelay(std::string_view address, Duration delay) {
  GetHost(ResolveHost(address)).send_delay = delay;
}

void VirtualFabric::SetLinkDelay(std::string_view source, std::string_view destination,
                                 Duration delay) {
  link_delays_[{ResolveHost(source), ResolveHost(destination)}] = delay;
}

PeerId VirtualFabric::ResolveHost(std::string_view address) {
  if (const auto found = host_ids_.find(address); found != host_ids_.end()) return found->second;
  const auto host = static_cast<PeerId>(hosts_.size());
  hosts_.push_back({.timer_group = scheduler_.CreateGroup()});
  host_ids_.emplace(address, host);
  return host;
}

Duration VirtualFabric::DrawPropagationDelay() {
  if (delay_sigma_ == 0) return median_propagation_delay_;
  const double factor = std::exp(boost::random::normal_distribution(0.0, delay_sigma_)(random_));
  return FromSeconds(ToSeconds(median_propagation_delay_) * factor);
}

std::optional<TimePoint> VirtualFabric::Transmit(PeerId source, PeerId destination, uint64_t size,
                                                 Duration propagation_delay) {
  const TimePoint now = scheduler_.now();
  if (source == destination) return now + kLoopbackDelay;
  if (!IsReachable(source, destination) || DrawFault(faults_.loss_probability)) return std::nullopt;

  Host& sender = GetHost(source);
  Host& receiver = GetHost(destination);
  const Duration transfer_time(static_cast<Duration::rep>(
      static_cast<double>(size + kMessageOverhead) * nanoseconds_per_byte_));
  sender.egress_free_time = std::max(sender.egress_free_time, now) + transfer_time;
  receiver.ingress_free_time = std::max(receiver.ingress_free_time, now) + transfer_time;
  TimePoint arrival_time = std::max(sender.egress_free_time, receiver.ingress_free_time) +
                           propagation_delay + sender.send_delay;
  if (delay_sigma_ > 0) {
    std::vector<TimePoint>& times = receiver.last_arrival_times;
    const size_t index = std::to_underlying(source);
    if (index >= times.size()) times.resize(index + 1);
    arrival_time = times[index] = std::max(arrival_time, times[index] + transfer_time);
  }
  if (const auto link = link_delays_.find({source, destination}); link != link_delays_.end()) {
    arrival_time += link->second;
  }
  return DrawFault(faults_.delay_probability) ? arrival_time + DrawDelay() : arrival_time;
}

std::optional<Duration> VirtualFabric::DrawDuplicateDelay() {
  if (!DrawFault(faults_.duplication_probability)) return std::nullopt;
  return DrawDelay();
}

bool VirtualFabric::IsReachable(PeerId source, PeerId destination) {
  if (GetHost(source).segment != GetHost(destination).segment) return false;
  const auto is_connected = [](const Host& host) { return host.is_powered && !host.is_isolated; };
  return is_connected(GetHost(source)) && is_connected(GetHost(destination)) &&
         !partitions_.contains({source, destination});
}

}  // namespace spindown
