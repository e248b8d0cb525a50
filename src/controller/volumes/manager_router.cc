#include "controller/volumes/manager_router.h"

#include <algorithm>
#include <tuple>

#include "controller/volumes/volume_status.h"
#include "metadata/copy_rule.h"

namespace spindown {
namespace {

constexpr size_t kGatewayWeight = 2;  // The homes that only reclaim needs have the weight 1.

bool HasWritableLog(const NodeEntry& node) {
  for (uint32_t index = 0; index < node.record().disk_count; ++index) {
    const DiskReport& disk = node.observation.disks[index];
    if (AcceptsStreams(node.record(), index) && disk.state != DiskState::kFailed &&
        disk.log_fill_fraction < kThrottleThreshold) {
      return true;
    }
  }
  return false;
}

bool ReachesEveryHome(const LinkTable& links, const VolumeEntry& volume, NodeId node) {
  const std::set<NodeId>& disconnected = links.GetDisconnectedNodes(node);
  return std::ranges::all_of(volume.observation.state.runs, [&](const RunState& run) {
    return std::ranges::none_of(
        run.homes, [&](const HomeRecord& home) { return disconnected.contains(home.disk.node); });
  });
}

// Only a reclaim to every home frees the space for delayed writes, and a damaged home needs the
// others. A manager that reaches every home stays, because a handover back would delay the writes
// again.
bool NeedsEveryHome(const ClusterState& cluster, const LinkTable& links,
                    const VolumeEntry& volume) {
  const auto has_damaged_home = [](const RunState& run) {
    return std::ranges::any_of(run.homes, &HomeRecord::is_damaged);
  };
  if (volume.observation.report->are_writes_delayed ||
      std::ranges::any_of(volume.observation.state.runs, has_damaged_home)) {
    return true;
  }
  if (!cluster.HasRunningManager(volume)) return false;
  const NodeEntry& manager = cluster.nodes().at(volume.epoch.manager);
  return !manager.observation.is_partitioned && !manager.record().is_in_maintenance &&
         !manager.record().is_evacuating && !IsRestartPending(manager.record()) &&
         ReachesEveryHome(links, volume, manager.id());
}

}  // namespace

ManagerRouter::ManagerRouter(const ClusterState& cluster, const Planner& planner,
                             const LinkTable& links)
    : cluster_(cluster), planner_(planner), links_(links) {
  if (links.reports().empty()) return;
  const FailureDomainMap& domains = cluster.domains();
  for (const auto& [name, report] : links.reports()) {
    if (report.node != 0) continue;
    Gateway& gateway = gateways_.emplace_back(report);
    for (const NodeId id : report.unreachable_nodes) {
      gateway.suspected_domains.insert(domains.GetDomain(id));
    }
  }
  std::vector<NodeId> loggers;
  for (const auto& [id, node] : cluster.nodes()) {
    if (node.is_running() && HasWritableLog(node)) {
      loggers.push_back(id);
    }
  }
  for (const auto& [id, node] : cluster.nodes()) {
    const std::set<NodeId>& disconnected = links.GetDisconnectedNodes(id);
    if (disconnected.empty()) continue;
    std::vector<NodeId> reachable_loggers;
    std::ranges::set_difference(loggers, disconnected, std::back_inserter(reachable_loggers));
    if (!domains.SpansTwoDomains(reachable_loggers)) nodes_without_log_pair_.insert(id);
  }
}

NodeId ManagerRouter::SelectManager(const VolumeEntry& volume, NodeId planned_node) {
  if (links_.reports().empty()) return planned_node;
  const auto is_on = [](const NodeEntry* node) {
    return node != nullptr && node->power_state() == NodePowerState::kOn && node->is_known_to_peers;
  };
  const Gateways gateways = ListGateways(volume);
  for (const NodeId id : {planned_node, volume.epoch.manager}) {
    const NodeEntry* const node = cluster_.FindNode(id);
    if (is_on(node) && !IsSuspected(volume, *node, gateways) &&
        CountUnreachableDependencies(volume, id, gateways) == 0) {
      return id;
    }
  }
  std::optional<std::tuple<size_t, bool, bool, bool, uint32_t, NodeId>> best;
  for (const auto& [id, node] : cluster_.nodes()) {
    if (!is_on(&node)) continue;
    const std::tuple cost(CountUnreachableDependencies(volume, id, gateways),
                          IsSuspected(volume, node, gateways), id != volume.epoch.manager,
                          !planner_.ShouldBePowered(id),
                          node.manager_count + added_manager_counts_[id], id);
    if (!best || cost < *best) best = cost;
  }
  if (!best) return planned_node;
  const NodeId selected = std::get<5>(*best);
  ++added_manager_counts_[selected];
  return selected;
}

ManagerRouter::Gateways ManagerRouter::ListGateways(const VolumeEntry& volume) const {
  Gateways gateways;
  for (const Gateway& gateway : gateways_) {
    if (gateway.report.volumes.contains(volume.id())) gateways.push_back(&gateway);
  }
  return gateways;
}

size_t ManagerRouter::CountUnreachableDependencies(const VolumeEntry& volume, NodeId node,
                                                   const Gateways& gateways) const {
  size_t count = std::ranges::count_if(gateways, [&](const Gateway* gateway) {
    return gateway->report.unreachable_nodes.contains(node);
  });
  count *= kGatewayWeight;
  // Without one of the others, no gateway is served.
  const size_t weight = kGatewayWeight * (gateways_.size() + 1);
  if (links_.IsMetadataUnreachable(node)) count += weight;
  const std::set<NodeId>& disconnected = links_.GetDisconnectedNodes(node);
  if (disconnected.empty()) return count;
  if (nodes_without_log_pair_.contains(node)) count += weight;
  if (!ReachesEveryHome(links_, volume, node) && NeedsEveryHome(cluster_, links_, volume)) ++count;

  const auto is_disconnected = [&](const auto& copy) {
    return disconnected.contains(copy.disk.node);
  };
  const auto is_run_unreachable = [&](const RunState& run) {
    return std::ranges::any_of(run.homes, is_disconnected) &&
           std::ranges::none_of(run.homes, [&](const HomeRecord& home) {
             return !is_disconnected(home) && IsIntact(cluster_, home);
           });
  };
  const auto is_stream_unreachable = [&](const StreamRecord& stream) {
    return std::ranges::any_of(stream.members, is_disconnected) &&
           std::ranges::none_of(stream.members, [&](const StreamMember& member) {
             return !is_disconnected(member) && cluster_.IsDiskReachable(member.disk) &&
                    (stream.end_index ||
                     cluster_.nodes().at(member.disk.node).record().boot_id == member.boot_id);
           });
  };
  const ObservedState& state = volume.observation.state;
  if (std::ranges::any_of(state.runs, is_run_unreachable)) count += weight;
  if (std::ranges::any_of(state.streams, is_stream_unreachable)) count += weight;
  return count;
}

// A gateway reports the other nodes of a rack only a few seconds after the first.
bool ManagerRouter::IsSuspected(const VolumeEntry& volume, const NodeEntry& node,
                                const Gateways& gateways) const {
  if (node.id() == volume.epoch.manager) return false;
  return node.observation.is_partitioned ||
         std::ranges::any_of(gateways, [&](const Gateway* gateway) {
           return gateway->suspected_domains.contains(cluster_.domains().GetDomain(node.id()));
         });
}

}  // namespace spindown
