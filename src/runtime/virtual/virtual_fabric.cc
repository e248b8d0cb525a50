#include "runtime/virtual/virtual_fabric.h"

#include <algorithm>

namespace spindown {
namespace {

constexpr Duration kLoopbackDelay = 5us;
// Bytes of headers and encoded fields that are assumed for each message.
constexpr uint64_t kMessageOverhead = 128;

}  // namespace

VirtualFabric::VirtualFabric(VirtualScheduler& scheduler, uint64_t seed, LinkModel link)
    : scheduler_(scheduler),
      random_(seed),
      propagation_delay_(link.round_trip_time / 2),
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

std::optional<TimePoint> VirtualFabric::Transmit(PeerId source, PeerId destination, uint64_t size) {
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
                           propagation_delay_ + sender.send_delay;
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
