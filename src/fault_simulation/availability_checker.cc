#include "fault_simulation/availability_checker.h"

#include <algorithm>

#include "metadata/copy_rule.h"

namespace spindown::fault_simulation {
namespace {

// Each broken link is found only once it is used, so a manager can move several times.
constexpr Duration kDetectionTime = 30s;
constexpr int kSpinUpCount = 3;

}  // namespace

Task<> AvailabilityChecker::CheckVolumesDuringFault() {
  co_await context_.clock.SleepFor(DrawDuration(context_.random, 15s, 5min));
  co_await workload_.VerifyVolumes(/*should_write=*/true);
  for (const NodeRecord& node : context_.ListMetadata<NodeRecord>()) {
    if (node.power_state == NodePowerState::kOn) initial_boot_ids_[node.id] = node.boot_id;
  }
  while (broken_links_.empty()) BreakRandomLinks();

  TaskScope clients;
  for (VolumeId volume = 1; volume <= context_.scenario.volumes.size(); ++volume) {
    clients.Spawn(VerifyVolume(volume));
  }
  const TimePoint start_time = context_.clock.GetTime();
  const PowerCosts power =
      ResolveDiskProfile(context_.cluster.config().disk).DescribeDevice().power;
  const Duration max_slot_time = kSpinUpCount * (power.GetMaxWakeTime() - power.spin_up_time);
  // A slot that is off needs longer than a spin-up. That counts only while a disk is starting.
  Duration slot_time{};
  while (!clients.empty() &&
         context_.clock.GetTime() < start_time + GetServiceTimeout() + slot_time) {
    co_await context_.clock.SleepFor(1s);
    if (slot_time < max_slot_time && IsAnyDiskStarting()) slot_time += 1s;
  }
  const Leader& leader = *co_await context_.cluster.WaitForLeader();
  for (const VolumeId volume : pending_volumes_) {
    context_.world.probes().RecordHit("availability.volume_unreachable");
    for (const auto& [node, boot_id] : initial_boot_ids_) {
      if (!CanServe(node, context_.GetMetadata<VolumeState>(volume))) continue;
      context_.ReportViolation("availability: volume {} has not served for {} s, but {} could [{}]",
                               volume, (GetServiceTimeout() + slot_time) / 1s, FormatNodeName(node),
                               leader.observation().volumes.at(volume).report->blocked_reason);
    }
  }
  spdlog::info("restore all links");
  context_.world.fabric().HealPartitions();
  co_await clients.Join();
}

// Returns a rack, one server or a random subset.
AvailabilityChecker::Addresses AvailabilityChecker::DrawServers() {
  const SimulatedServer& drawn = context_.DrawServer();
  const bool is_rack = !drawn.rack().empty() && context_.random.DrawBernoulli(0.5);
  const double probability = DrawChoice(context_.random, {0.0, 0.3});
  Addresses addresses;
  for (const SimulatedServer& server : context_.cluster.servers()) {
    if (&server == &drawn ||
        (is_rack ? server.rack() == drawn.rack() : context_.random.DrawBernoulli(probability))) {
      addresses.push_back(server.address());
    }
  }
  return addresses;
}

AvailabilityChecker::Addresses AvailabilityChecker::ListControllers() {
  Addresses addresses;
  for (uint32_t index = 0; index < context_.scenario.cluster.controller_count; ++index) {
    addresses.push_back(context_.cluster.FindControllerProcess(index)->network().GetLocalAddress());
  }
  return addresses;
}

AvailabilityChecker::Addresses AvailabilityChecker::ListGateways() {
  Addresses addresses;
  for (const GatewayHost& gateway : workload_.gateways()) addresses.push_back(gateway.address());
  return addresses;
}

void AvailabilityChecker::BreakLinks(const Addresses& sources, const Addresses& targets) {
  const bool is_one_way = context_.random.DrawBernoulli(0.3);
  spdlog::info("break the links from {} to {}", fmt::join(sources, ","), fmt::join(targets, ","));
  for (const std::string& source : sources) {
    for (const std::string& target : targets) {
      if (std::ranges::count(sources, target) > 0) continue;
      context_.world.fabric().PartitionOneWay(source, target);
      if (!is_one_way) context_.world.fabric().Partition(source, target);
      broken_links_.insert({{source, target}, {target, source}});
    }
  }
}

void AvailabilityChecker::BreakRandomLinks() {
  Addresses servers;
  for (const SimulatedServer& server : context_.cluster.servers()) {
    servers.push_back(server.address());
  }
  const Addresses etcd = {std::string(MemoryMetadataServer::kAddress)};
  const Addresses isolated = context_.random.DrawBernoulli(0.2) ? DrawServers() : Addresses();
  for (const Addresses& targets :
       {ListGateways(), servers, DrawServers(), etcd, ListControllers()}) {
    if (!isolated.empty()) BreakLinks(isolated, targets);
    if (context_.random.DrawBernoulli(0.25)) BreakLinks(DrawServers(), targets);
  }
}

// Allows for a boot of each further home, and for the spin-ups of old logs, new logs and homes.
Duration AvailabilityChecker::GetServiceTimeout() const {
  const Config& config = context_.cluster.config();
  return kDetectionTime + (2 * (config.node.shutdown_time + config.node.boot_time)) +
         (kSpinUpCount * ResolveDiskProfile(config.disk).spin_up_time);
}

Task<> AvailabilityChecker::VerifyVolume(VolumeId volume) {
  pending_volumes_.insert(volume);
  co_await workload_.VerifyVolume(volume, /*should_write=*/true);
  pending_volumes_.erase(volume);
}

bool AvailabilityChecker::CanReach(NodeId node, const Addresses& targets) const {
  return std::ranges::none_of(targets, [&](const std::string& target) {
    return broken_links_.contains({context_.cluster.GetServer(node).address(), target});
  });
}

bool AvailabilityChecker::IsStable(NodeId node) {
  const auto record = context_.GetMetadata<NodeRecord>(node);
  const auto initial = initial_boot_ids_.find(node);
  return initial != initial_boot_ids_.end() && initial->second == record.boot_id &&
         record.power_state == NodePowerState::kOn && CanJoin(node);
}

bool AvailabilityChecker::CanJoin(NodeId node) {
  return CanReach(node, ListControllers()) &&
         CanReach(node, {std::string(MemoryMetadataServer::kAddress)});
}

// Such a disk completes no request, although it is reported as failed only after its timeout.
bool AvailabilityChecker::IsSpinUpStuck(DiskId disk) const {
  const DiskState state = context_.cluster.FindLeader()->cluster().GetDiskState(disk);
  return (state == DiskState::kSpinningUp || state == DiskState::kFailed) &&
         context_.cluster.GetServer(disk.node).GetDiskFault(disk.index).is_spin_up_stuck;
}

bool AvailabilityChecker::IsAnyDiskStarting() const {
  const Leader* const leader = context_.cluster.FindLeader();
  if (leader == nullptr) return false;
  for (const auto& [id, node] : leader->observation().nodes) {
    for (uint32_t index = 0; index < node.disks.size(); ++index) {
      if (leader->cluster().GetDiskState({id, index}) == DiskState::kSpinningUp &&
          !IsSpinUpStuck({id, index})) {
        return true;
      }
    }
  }
  return false;
}

bool AvailabilityChecker::HasWritableLog(const NodeRecord& node) const {
  const std::vector<DiskReport>& disks =
      context_.cluster.FindLeader()->observation().nodes.at(node.id).disks;
  for (uint32_t index = 0; index < disks.size(); ++index) {
    spdlog::info("log {}/{} is {} full", FormatNodeName(node.id), index,
                 disks[index].log_fill_fraction);
    if (AcceptsStreams(node, index) && disks[index].state != DiskState::kFailed &&
        !IsSpinUpStuck({node.id, index}) && disks[index].log_fill_fraction < kThrottleThreshold) {
      return true;
    }
  }
  return false;
}

bool AvailabilityChecker::CanServe(NodeId node, const VolumeState& volume) {
  const auto is_reachable = [&](NodeId peer) {
    return CanJoin(peer) && CanReach(node, {context_.cluster.GetServer(peer).address()});
  };
  FailureDomainMap domains;
  std::vector<NodeId> loggers;
  for (const NodeRecord& record : context_.ListMetadata<NodeRecord>()) {
    domains.SetNode(record);
    if (IsStable(record.id) && is_reachable(record.id) && HasWritableLog(record)) {
      loggers.push_back(record.id);
    }
  }
  const auto has_home = [&](const RunState& run) {
    return std::ranges::any_of(run.homes, [&](const HomeRecord& home) {
      return home.is_readable && !home.is_damaged && !IsSpinUpStuck(home.disk) &&
             is_reachable(home.disk.node);
    });
  };
  const auto has_sufficient_member = [&](const StreamRecord& stream) {
    return std::ranges::any_of(stream.members, [&](const StreamMember& member) {
      return is_reachable(member.disk.node) && !IsSpinUpStuck(member.disk) &&
             (stream.end_index ||
              context_.GetMetadata<NodeRecord>(member.disk.node).boot_id == member.boot_id);
    });
  };
  return IsStable(node) && CanReach(node, ListGateways()) && domains.SpansTwoDomains(loggers) &&
         std::ranges::all_of(volume.runs, has_home) &&
         std::ranges::all_of(volume.streams, has_sufficient_member);
}

}  // namespace spindown::fault_simulation
