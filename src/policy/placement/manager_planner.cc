#include "policy/placement/manager_planner.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <span>

namespace spindown {
namespace {

constexpr Duration kRebalanceInterval = 2min;
// A handover aborts a recovery or a write that waits for a spin-up. One for each change of a
// volume's power state could keep that volume from ever serving.
constexpr Duration kColocationHoldTime = 1min;
// A manager moves to a node that serves at least this share of its reads, and that then has at most
// this many reads per second, about a sixth of what its thread can serve.
constexpr double kMinServedShare = 0.2;
constexpr double kMaxColocatedLoad = 8000;
// The hysteresis of both limits, and of the choice between two serving nodes.
constexpr double kCurrentHostFactor = 2;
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

// A manager must not take a node out of the shed reserve. The states of the two timeout policies
// change too often for handovers to follow them.
bool CanHostColocatedManager(const ClusterModel& model, const NodeModel& node) {
  const bool has_steady_states =
      model.kind == PolicyKind::kAdaptive || model.kind == PolicyKind::kAlwaysOn;
  return model.IsAvailable(node) && !node.is_evacuating && !node.is_avoided &&
         (model.IsCore(node) ||
          (has_steady_states && model.HasLastHomes(node) && model.HasBusyVolume(node)));
}

// Returns the eligible node that serves the most reads of `volume`, or 0. It prefers
// `current_host`. Only rotating disks count: beside faster ones, a manager competes with its home
// for one thread.
NodeId FindServingHost(const ClusterModel& model, const VolumeModel& volume, NodeId current_host,
                       const NodeTable<bool>& is_eligible) {
  absl::InlinedVector<std::pair<NodeId, double>, 4> shares;
  VisitServingDisks(model, volume, [&](const DiskModel& disk, double share) {
    const NodeId node = disk.id.node;
    if (!is_eligible[node] || disk.access.GetPositioningTime() == 0s) return;
    auto* entry = std::ranges::find(shares, node, &decltype(shares)::value_type::first);
    if (entry == shares.end()) entry = &shares.emplace_back(node, 0);
    entry->second += node == current_host ? kCurrentHostFactor * share : share;
  });
  if (shares.empty()) return 0;
  const auto [node, share] = std::ranges::max(shares, {}, &decltype(shares)::value_type::second);
  // A burst of an idle volume is no reason for a handover, but it need not leave a busy node.
  const bool is_busy =
      model.IsAwake(volume) && model.GetState(volume).stall_decision == StallDecision::kNone;
  const bool may_move = is_busy || model.IsCore(model.nodes[node]);
  return share >= kMinServedShare && (node == current_host || may_move) ? node : 0;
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

void ManagerPlanner::UpdateColocations(const ClusterModel& model, size_t max_count_per_node) {
  struct Candidate {
    const VolumeModel* volume = nullptr;
    NodeId node = 0;
    bool is_current_host = false;
  };
  NodeTable<bool> is_eligible;
  for (const NodeModel& node : model.nodes) {
    is_eligible[node.id] = CanHostColocatedManager(model, node);
  }
  std::vector<Candidate> candidates;
  for (const auto& [id, volume] : model.volumes) {
    const auto found = colocations_.find(id);
    const bool is_colocated = found != colocations_.end();
    const NodeId current_host = is_colocated ? found->second.node : volume.manager;
    if (const NodeId node = FindServingHost(model, volume, current_host, is_eligible)) {
      candidates.push_back({&volume, node, node == current_host});
    }
  }
  std::ranges::stable_partition(candidates, &Candidate::is_current_host);

  NodeTable<size_t> counts;
  NodeTable<double> loads;
  for (const auto& [volume, node, is_current_host] : candidates) {
    const double load = loads[node] + GetLoad(*volume);
    const double max_load = (is_current_host ? kCurrentHostFactor : 1) * kMaxColocatedLoad;
    if (counts[node] >= max_count_per_node || (counts[node] > 0 && load > max_load)) continue;
    ++counts[node];
    loads[node] = load;
    colocations_[volume->id] = {node, model.time};
  }
  std::erase_if(colocations_, [&](const auto& entry) {
    const auto& [node, last_time] = entry.second;
    return !model.IsAvailable(model.nodes[node]) || !model.IsWithin(last_time, kColocationHoldTime);
  });
}

void ManagerPlanner::PlanManagers(const ClusterModel& model, PowerPlan& plan) {
  NodeLoads hosts = ListHosts(model);
  // No node gets more than its share as one of `hosts`, so a small cluster uses all their caches.
  UpdateColocations(model,
                    DivideRoundingUp(model.volumes.size(), std::max<size_t>(hosts.size(), 1)));
  std::vector<VolumeId> movable;
  std::vector<VolumeId> unassigned;
  for (const auto& [id, volume] : model.volumes) {
    NodeId& manager = plan.volumes[id].manager;
    if (const auto colocation = colocations_.find(id); colocation != colocations_.end()) {
      manager = colocation->second.node;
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
