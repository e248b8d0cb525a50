#include "policy/node_planner.h"

#include <algorithm>
#include <tuple>

namespace spindown {
namespace {

// With three core nodes, any one failure leaves a log pair.
constexpr size_t kMinCoreCount = 3;
// A new node stays powered for this long, since its first volumes usually follow.
constexpr Duration kInitialPowerTime = 10min;
// A node replaces a core node only if its continuous size is higher by this share of a disk.
constexpr double kCoreHysteresis = 0.5;
constexpr double kQuietDiskShare = 0.08;
constexpr Duration kMinCapEndurance = 1h;
constexpr double kOverflowStartFill = 0.6;
constexpr double kOverflowEndFill = 0.2;

// The manager spins these disks up once, to compare their watermarks.
void DemandUnverifiedHomes(ClusterModel& model, const VolumeModel& volume) {
  for (const HomeDiskReport& disk : volume.observation->report.home_disks) {
    NodeModel& node = model.nodes[disk.disk.node];
    if (disk.verified_boot_id < node.unplanned_boot_id) node.RaiseDemand(NodeDemand::kRepair);
  }
}

void DemandHomes(ClusterModel& model, const VolumeModel& volume, const HomeGroup& group) {
  for (const DiskId disk : group.copy_targets)
    model.nodes[disk.node].RaiseDemand(NodeDemand::kRepair);
  const std::optional<DiskId> serving_disk = model.FindServingDisk(group);
  if (!serving_disk) return;
  NodeModel& server = model.nodes[serving_disk->node];
  if (volume.is_awake()) server.RaiseDemand(NodeDemand::kServing);
  if (volume.history.schedule().is_continuous()) {
    server.continuous_size += group.share * static_cast<double>(volume.observation->record.size);
  }
  if (!group.copy_targets.empty()) server.RaiseDemand(NodeDemand::kRepair);
  if (volume.volume_class() != VolumeClass::kArchive) {
    server.RaiseDemand(NodeDemand::kStandbyHome);
    server.is_permanent = true;
    server.has_last_homes = true;
  }

  for (const DiskId disk : group.readable_disks) {
    NodeModel& node = model.nodes[disk.node];
    if (volume.power_state == VolumePowerState::kActive ||
        volume.volume_class() == VolumeClass::kLatency) {
      node.RaiseDemand(NodeDemand::kSecondHome);
    }
    // Another home stays powered until the serving node has booted. A draining one does too,
    // and a cap must count it, or it would wait for a boot that waits for its power-off.
    const bool is_powered =
        node.is_running() || (model.cap && node.power_state == NodePowerState::kDraining);
    if (volume.is_awake() && is_powered && !server.is_running())
      node.RaiseDemand(NodeDemand::kServing);
  }
}

void DemandWaitedNodes(ClusterModel& model, const VolumeReport& report) {
  for (const NodeId node : report.needed_nodes)
    model.nodes.at(node).RaiseDemand(NodeDemand::kRequest);
  for (const HomeDiskReport& disk : report.home_disks) {
    if (disk.waiting_request_count > 0)
      model.nodes[disk.disk.node].RaiseDemand(NodeDemand::kRequest);
  }
}

size_t GetShedCount(const ClusterModel& model, size_t powered_count) {
  return DivideRoundingUp(powered_count * model.config.policy.shed_reserve_percent, 100);
}

bool IsServingVolumes(const NodeModel& node) {
  return node.is_running() &&
         (node.has_last_homes || std::ranges::any_of(node.disks, &DiskModel::has_busy_volume));
}

// Under a cap, the slot of a node that serves no volume rotates among the nodes that must reclaim.
// It stays free of logs, because full logs cannot be drained.
bool IsRotationSlot(const ClusterModel& model, const NodeModel& node) {
  return model.cap && model.kind == PolicyKind::kAdaptive && !IsServingVolumes(node) &&
         std::ranges::count_if(model.nodes, IsServingVolumes) >= 2;
}

// The best candidate comes first.
void SortCoreCandidates(const ClusterModel& model, std::vector<NodeModel*>& candidates) {
  const double hysteresis = kCoreHysteresis * static_cast<double>(model.profile.capacity);
  // A single server with homes is left out, so that all its disks can sleep. Ties go to the last
  // nodes, since placement fills the first.
  const bool prefers_homes = model.kind == PolicyKind::kAlwaysOn ||
                             std::ranges::count_if(candidates, &NodeModel::has_last_homes) > 1;
  if (!prefers_homes) std::ranges::reverse(candidates);
  std::ranges::stable_sort(candidates, std::greater(), [&](const NodeModel* node) {
    return std::tuple(std::ranges::any_of(node->disks, &DiskModel::is_usable),
                      !model.cap || node->is_running(),
                      model.cap && IsServingVolumes(*node) && prefers_homes,
                      prefers_homes ? node->has_last_homes : !node->has_homes(), node->is_permanent,
                      node->is_running(), node->continuous_size + (node->is_core ? hysteresis : 0));
  });
}

// The core is the part of the permanently powered nodes that is needed around the clock. The
// others are free of logs and managers, so they join the shed reserve when their volumes sleep.
void SelectCoreNodes(ClusterModel& model) {
  std::vector<NodeModel*> candidates;
  size_t permanent_count = 0;
  const bool has_core = std::ranges::any_of(model.nodes, &NodeModel::is_core);
  for (NodeModel& node : model.nodes) {
    // A new controller infers the core from the managers.
    node.is_core =
        node.is_usable && !node.is_evacuating && (has_core ? node.is_core : node.manager_count > 0);
    if (!node.is_usable || node.is_evacuating) continue;
    candidates.push_back(&node);
    if (node.is_permanent && (!model.cap || node.is_running())) ++permanent_count;
  }
  SortCoreCandidates(model, candidates);
  const size_t core_count = std::max(
      kMinCoreCount, permanent_count - GetShedCount(model, model.cap ? 0 : permanent_count));
  for (size_t index = 0; index < candidates.size(); ++index) {
    NodeModel& node = *candidates[index];
    // Under a cap the core does not grow, so that the reserve is intact when the cap ends.
    node.is_core = index < core_count && (!model.cap || node.is_core || index < kMinCoreCount);
    if (node.is_core && IsRotationSlot(model, node)) node.is_core = false;
    if (node.is_core) node.RaiseDemand(NodeDemand::kCore);
  }
}

// Appends and reads delay each other, so logs belong on quiet disks. A server that volumes keep out
// of the shed reserve anyway offers its quiet disks too, and is drained when they go to sleep.
void SelectLogHosts(ClusterModel& model) {
  double core_disk_count = 0;
  double min_core_fill = 1;
  for (const NodeModel& node : model.nodes) {
    for (const DiskModel& disk : node.disks) {
      if (!node.is_core || !disk.is_usable) continue;
      core_disk_count += 1;
      min_core_fill = std::min(min_core_fill, disk.report.log_fill_fraction);
    }
  }
  const bool outgrows_core = model.CountFilledLogs(model.config.policy.reclaim_interval) >
                             kQuietDiskShare * core_disk_count;
  for (NodeModel& node : model.nodes) {
    const bool is_busy = node.demand >= NodeDemand::kServing &&
                         std::ranges::any_of(node.disks, &DiskModel::has_busy_volume);
    // A refused write is worse than a slow shed, so full logs overflow into the reserve.
    const bool takes_overflow =
        node.is_running() &&
        min_core_fill > (node.is_log_host ? kOverflowEndFill : kOverflowStartFill) &&
        !IsRotationSlot(model, node);
    node.is_log_host = node.is_core || takes_overflow ||
                       (node.has_last_homes && is_busy && (outgrows_core || node.is_log_host));
    if (takes_overflow) node.RaiseDemand(NodeDemand::kReclaim);
  }
}

bool IsReserveScheduled(const PolicyConfig& policy, WallTime time) {
  const double hour = ToSeconds(time.time_since_epoch() % 24h) / ToSeconds(1h);
  const bool has_started = hour >= policy.shed_reserve_start_hour;
  const bool has_ended = hour >= policy.shed_reserve_end_hour;
  return policy.shed_reserve_start_hour <= policy.shed_reserve_end_hour ? has_started && !has_ended
                                                                        : has_started || !has_ended;
}

bool CanShed(const NodeModel& node) {
  return node.can_power_off && !node.is_core && node.demand < NodeDemand::kCore &&
         !node.has_streams && node.manager_count == 0;
}

// Prefers a node that is already powered, and then the one whose reclaim turn comes first.
std::vector<NodeModel*> ListReserveCandidates(ClusterModel& model) {
  std::vector<NodeModel*> candidates;
  for (NodeModel& node : model.nodes) {
    if (node.is_usable && node.demand == NodeDemand::kNone && CanShed(node))
      candidates.push_back(&node);
  }
  std::ranges::stable_sort(candidates, std::greater(), [](const NodeModel* node) {
    return std::tuple(
        node->is_starting_or_running(), node->is_running(),
        std::ranges::max_element(node->disks, {}, &DiskModel::pending_age)->pending_age);
  });
  return candidates;
}

// If the logs would fill early in a cap, the cap must leave a slot for reclaim turns.
bool NeedsRotationSlot(const ClusterModel& model) {
  double disk_count = 0;
  for (const NodeModel& node : model.nodes) {
    if (node.is_core || IsServingVolumes(node)) disk_count += node.disks.size();
  }
  return model.config.policy.shed_reserve_percent > 0 &&
         model.CountFilledLogs(kMinCapEndurance) > disk_count;
}

void FillReserve(ClusterModel& model) {
  size_t powered_count = 0;
  size_t sheddable_count = 0;
  size_t standby_count = 0;
  for (const NodeModel& node : model.nodes) {
    // A node that is not in demand stays powered while it drains.
    if (!node.is_planned_on() &&
        (!node.is_usable || node.power_state == NodePowerState::kOff || CanShed(node)))
      continue;
    ++powered_count;
    if (!CanShed(node)) continue;
    ++sheddable_count;
    if (node.is_permanent) ++standby_count;
  }
  // A read miss takes a node with sleeping volumes out of the reserve faster than another boots.
  sheddable_count -= DivideRoundingUp(standby_count, 8);
  const size_t slot_count = NeedsRotationSlot(model) ? 1 : 0;
  for (NodeModel* node : ListReserveCandidates(model)) {
    if (sheddable_count >= GetShedCount(model, powered_count) + slot_count) break;
    node->RaiseDemand(NodeDemand::kReserve);
    ++powered_count;
    ++sheddable_count;
  }
}

}  // namespace

void PlanNodeDemands(ClusterModel& model) {
  const bool powers_off =
      model.kind == PolicyKind::kAdaptive && model.config.policy.can_power_off_servers;
  for (NodeModel& node : model.nodes) {
    node.has_last_homes = false;
    node.is_permanent = !powers_off || !node.can_power_off;
    const bool is_new = node.is_running() && node.age < kInitialPowerTime;
    if (node.is_permanent || is_new) node.RaiseDemand(NodeDemand::kReserve);
  }
  for (const auto& [id, volume] : model.volumes) {
    DemandUnverifiedHomes(model, volume);
    for (const HomeGroup& group : volume.layout.groups) DemandHomes(model, volume, group);
    DemandWaitedNodes(model, volume.observation->report);
  }
  SelectCoreNodes(model);
  SelectLogHosts(model);
}

std::vector<NodeId> PlanShedReserve(ClusterModel& model) {
  const PolicyConfig& policy = model.config.policy;
  if (!model.cap &&
      (IsReserveScheduled(policy, model.wall_time) ||
       IsReserveScheduled(policy, model.wall_time + 2 * model.config.node.boot_time))) {
    FillReserve(model);
  }
  std::vector<NodeId> reserve;
  for (const NodeModel& node : model.nodes) {
    if (node.is_usable && node.power_state != NodePowerState::kOff && CanShed(node))
      reserve.push_back(node.id);
  }
  return reserve;
}

}  // namespace spindown
