#include "policy/placement/manager_planner.h"

#include <algorithm>
#include <span>

namespace spindown {
namespace {

constexpr Duration kRebalanceInterval = 2min;
// A handover aborts a recovery or a write that waits for a spin-up. One for each change of a
// volume's power state could keep that volume from ever serving.
constexpr Duration kColocationHoldTime = 1min;
// Reads per second attributed to every volume, which balances idle volumes by count.
constexpr double kBaseLoad = 1;
// A node hands over a volume if its load exceeds that of another by this factor and this rate.
constexpr double kImbalanceFactor = 1.5;
constexpr double kMinImbalance = 50;
// A volume with a smaller share of the imbalance is light. It moves only if the light volumes of
// its node are an imbalance by themselves.
constexpr double kMaxLightShare = 1.0 / 20;
constexpr double kMinBusyShare = 0.25;
constexpr double kMaxIgnoredReadRate = 300;

using NodeLoads = std::map<NodeId, double>;

// A handover empties the volume's cache, so a burst of a mostly idle volume is no reason for one.
double GetLoad(const VolumeModel& volume) {
  const UsageHistory& usage = volume.history.usage();
  const bool is_often_busy =
      std::max(usage.GetBusyShare(kPeak), usage.GetBusyShare(kOffPeak)) >= kMinBusyShare;
  return kBaseLoad + (is_often_busy || volume.read_rate.per_second() > kMaxIgnoredReadRate
                          ? volume.read_rate.per_second()
                          : 0);
}

// Falls back to other running nodes while no core node runs.
NodeLoads ListHosts(const ClusterModel& model) {
  const auto get_rank = [&](const NodeModel& node) {
    return std::tuple(node.is_running(), model.IsPlannedOn(node), model.IsCore(node));
  };
  NodeLoads hosts;
  const auto best = std::ranges::max_element(model.nodes, {}, get_rank);
  for (const NodeModel& node : model.nodes) {
    if (node.is_running() && get_rank(node) == get_rank(*best)) hosts[node.id] = 0;
  }
  return hosts;
}

NodeLoads::iterator FindLightestHost(NodeLoads& hosts) {
  return std::ranges::min_element(hosts, {}, &NodeLoads::value_type::second);
}

// At peak load, the caches of all serving nodes relieve the disks more than those of the core do.
bool ShouldColocate(const ClusterModel& model, const VolumeModel& volume) {
  return model.config.policy.colocates_managers ||
         (model.kind == PolicyKind::kAdaptive && model.is_busy &&
          !model.IsWithin(model.busy_start_time, kParameters.core.colocation_delay) &&
          volume.history.is_in_use());
}

// Returns the node that serves the largest share of `volume`, unless a manager would take that node
// out of the shed reserve.
std::optional<NodeId> FindServingHost(const ClusterModel& model, const VolumeModel& volume) {
  if (!ShouldColocate(model, volume)) return std::nullopt;
  std::map<NodeId, double> shares;
  VisitServingDisks(model, volume,
                    [&](const DiskModel& disk, double share) { shares[disk.id.node] += share; });
  if (shares.empty()) return std::nullopt;
  const NodeModel& node =
      model.nodes[std::ranges::max_element(shares, {}, &decltype(shares)::value_type::second)
                      ->first];
  const bool is_busy =
      model.IsAwake(volume) && model.HasLastHomes(node) && model.HasBusyVolume(node);
  if (!model.IsAvailable(node) || (!model.IsCore(node) && !is_busy)) return std::nullopt;
  return node.id;
}

bool IsImbalanced(double load, double lightest_load) {
  return load - lightest_load >= kMinImbalance && load >= kImbalanceFactor * lightest_load;
}

void RebalanceVolumes(const ClusterModel& model, std::span<const VolumeId> volumes,
                      NodeLoads& hosts, PowerPlan& plan) {
  auto lightest = FindLightestHost(hosts);
  const auto is_light = [&](double load, NodeId host) {
    return load < kMaxLightShare * (hosts[host] - lightest->second);
  };
  NodeLoads light_loads;
  for (const VolumeId id : volumes) {
    const NodeId manager = plan.volumes[id].manager;
    const double load = GetLoad(model.volumes.at(id));
    if (is_light(load, manager)) light_loads[manager] += load;
  }
  for (const VolumeId id : volumes) {
    NodeId& manager = plan.volumes[id].manager;
    double& host_load = hosts[manager];
    const double load = GetLoad(model.volumes.at(id));
    if (!IsImbalanced(host_load, lightest->second) || 2 * load > host_load - lightest->second) {
      continue;
    }
    if (is_light(load, manager)) {
      if (!IsImbalanced(light_loads[manager], lightest->second)) continue;
      light_loads[manager] -= load;
    }
    host_load -= load;
    lightest->second += load;
    manager = lightest->first;
    lightest = FindLightestHost(hosts);
  }
}

}  // namespace

std::optional<NodeId> ManagerPlanner::SelectColocatedHost(const ClusterModel& model,
                                                          VolumeId volume) {
  if (const std::optional<NodeId> host = FindServingHost(model, model.volumes.at(volume))) {
    colocations_[volume] = {*host, model.time};
  }
  const auto found = colocations_.find(volume);
  return found == colocations_.end() ? std::nullopt : std::optional(found->second.node);
}

void ManagerPlanner::PlanManagers(const ClusterModel& model, PowerPlan& plan) {
  std::erase_if(colocations_, [&](const auto& entry) {
    const auto& [node, last_time] = entry.second;
    return !model.IsAvailable(model.nodes[node]) || !model.IsWithin(last_time, kColocationHoldTime);
  });
  NodeLoads hosts = ListHosts(model);
  std::vector<VolumeId> movable;
  std::vector<VolumeId> unassigned;
  for (const auto& [id, volume] : model.volumes) {
    NodeId& manager = plan.volumes[id].manager;
    if (const std::optional<NodeId> server = SelectColocatedHost(model, id)) {
      manager = *server;
      if (hosts.contains(manager)) hosts[manager] += GetLoad(volume);
      continue;
    }
    movable.push_back(id);
    if (!hosts.contains(manager)) manager = volume.observation->manager;
    if (const auto host = hosts.find(manager); host != hosts.end()) {
      host->second += GetLoad(volume);
    } else {
      manager = 0;
      unassigned.push_back(id);
    }
  }
  if (hosts.empty()) return;
  for (const VolumeId id : unassigned) {
    const auto host = FindLightestHost(hosts);
    host->second += GetLoad(model.volumes.at(id));
    plan.volumes[id].manager = host->first;
  }
  if (model.IsWithin(last_rebalance_time_, kRebalanceInterval)) return;
  last_rebalance_time_ = model.time;
  RebalanceVolumes(model, movable, hosts, plan);
}

}  // namespace spindown
