#include "policy/placement/manager_planner.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <ranges>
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

using NodeLoads = ManagerPlanner::NodeLoads;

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

// Unless `includes_all`, returns only the updated volumes without a planned manager.
std::vector<const VolumeModel*> ListVolumes(const ClusterModel& model, bool includes_all,
                                            PowerPlan& plan) {
  std::vector<const VolumeModel*> volumes;
  if (includes_all) {
    for (const auto& [id, volume] : model.volumes) volumes.push_back(&volume);
    return volumes;
  }
  for (const VolumeModel* volume : model.updated_volumes) {
    if (plan.volumes[volume->id].manager == 0) volumes.push_back(volume);
  }
  return volumes;
}

}  // namespace

// Returns true if all managers must be planned again.
bool ManagerPlanner::UpdateHosts(const ClusterModel& model) {
  NodeLoads hosts = ListHosts(model);
  bool has_changed =
      model.is_full_plan || !std::ranges::equal(std::views::keys(hosts), std::views::keys(hosts_));
  for (const NodeModel& node : model.nodes) {
    const bool can_keep = model.IsAvailable(node) && !node.is_evacuating && !node.is_avoided;
    has_changed |= std::exchange(can_keep_managers_[node.id], can_keep) && !can_keep &&
                   (node.manager_count > 0 || colocated_loads_[node.id].has_managers);
  }
  if (!has_changed) return false;
  hosts_ = std::move(hosts);
  colocated_loads_ = {};
  colocations_.EraseIf([&](const auto& entry) { return !model.volumes.contains(entry.first); });
  return true;
}

void ManagerPlanner::UpdateColocations(const ClusterModel& model,
                                       std::span<const VolumeModel* const> volumes) {
  struct Candidate {
    VolumeId id = 0;
    NodeId node = 0;
    double load = 0;
    bool is_current_host = false;
  };
  NodeTable<bool> is_eligible;
  for (const NodeModel& node : model.nodes) {
    is_eligible[node.id] = CanHostColocatedManager(model, node);
  }
  std::vector<Candidate> candidates;
  for (const VolumeModel* volume : volumes) {
    const NodeId colocated_host = colocations_[volume->id].node;
    const NodeId current_host = colocated_host != 0 ? colocated_host : volume->manager;
    if (const NodeId node = FindServingHost(model, *volume, current_host, is_eligible)) {
      candidates.push_back({volume->id, node, GetLoad(*volume), node == current_host});
    }
  }
  std::ranges::stable_partition(candidates, &Candidate::is_current_host);

  // No node gets more than its share as one of the hosts, so a small cluster uses all their caches.
  const size_t max_count =
      DivideRoundingUp(model.volumes.size(), std::max<size_t>(hosts_.size(), 1));
  for (const auto& [id, node, load, is_current_host] : candidates) {
    ColocatedLoad& total = colocated_loads_[node];
    const double max_load = (is_current_host ? kCurrentHostFactor : 1) * kMaxColocatedLoad;
    if (total.count >= max_count || (total.count > 0 && total.load + load > max_load)) continue;
    ++total.count;
    total.load += load;
    colocations_[id] = {node, model.time};
  }
}

bool ManagerPlanner::PlanManagers(const ClusterModel& model, PowerPlan& plan) {
  const bool visits_all = UpdateHosts(model);
  const std::vector<const VolumeModel*> volumes = ListVolumes(model, visits_all, plan);
  UpdateColocations(model, volumes);
  NodeTable<double*> host_loads;
  for (auto& [id, load] : hosts_) host_loads[id] = &load;
  std::vector<VolumeId> movable;
  std::vector<VolumeId> unassigned;
  for (const VolumeModel* volume : volumes) {
    NodeId& manager = plan.volumes[volume->id].manager;
    auto& [colocated_host, last_time] = colocations_[volume->id];
    if (colocated_host != 0 && (!model.IsAvailable(model.nodes[colocated_host]) ||
                                model.nodes[colocated_host].is_avoided ||
                                !model.IsWithin(last_time, kColocationHoldTime))) {
      colocated_host = 0;
    }
    if (colocated_host != 0) {
      manager = colocated_host;
      colocated_loads_[manager].has_managers = true;
    } else {
      movable.push_back(volume->id);
      if (host_loads[manager] == nullptr) manager = volume->manager;
      if (host_loads[manager] == nullptr) manager = 0;
    }
    if (manager == 0) unassigned.push_back(volume->id);
    if (double* const load = host_loads[manager]) *load += GetLoad(*volume);
  }
  if (hosts_.empty()) return visits_all;
  for (const VolumeId id : unassigned) {
    const auto host = FindLightestHost(hosts_);
    host->second += GetLoad(model.volumes.at(id));
    plan.volumes[id].manager = host->first;
  }
  if (visits_all && !model.IsWithin(last_rebalance_time_, kRebalanceInterval)) {
    last_rebalance_time_ = model.time;
    RebalanceVolumes(model, movable, hosts_, plan);
  }
  return visits_all;
}

}  // namespace spindown
