#include "policy/caps/reserve_planner.h"

#include <algorithm>
#include <cmath>
#include <tuple>

namespace spindown {
namespace {

bool IsDrained(const ClusterModel& model, const NodeModel& node) {
  return node.can_power_off && !node.is_shutdown_blocked && !model.IsCore(node) &&
         !model.decisions.bulk.is_host[node.id] && !node.has_streams && node.manager_count == 0;
}

Duration GetMaxBurstTime(const ClusterModel& model) {
  return model.disk_costs.max_spin_up_time + kParameters.reserve.max_burst_time;
}

// A read of a disk that spins for another reason does not wake its volume.
NodeTable<bool> FindSheddableNodes(const ClusterModel& model) {
  NodeTable<bool> can_shed;
  for (const NodeModel& node : model.nodes) {
    can_shed[node.id] = IsDrained(model, node) && model.GetDemand(node) < NodeDemand::kCore &&
                        !model.decisions.homes.nodes[node.id].has_recent_reads;
  }
  return can_shed;
}

// Prefers a node that is already powered, then one whose disks can afford a boot and a spin-down,
// and then the one whose catch-up comes first.
std::vector<const NodeModel*> ListUnneededNodes(const ClusterModel& model,
                                                const NodeTable<bool>& can_shed) {
  std::vector<const NodeModel*> candidates;
  for (const NodeModel& node : model.nodes) {
    if (node.is_usable && model.GetDemand(node) == NodeDemand::kNone && can_shed[node.id]) {
      candidates.push_back(&node);
    }
  }
  std::ranges::stable_sort(candidates, std::greater(), [](const NodeModel* node) {
    return std::tuple(
        node->is_starting_or_running(), node->is_running(), !node->is_rack_down,
        std::min(std::floor(node->GetBootCredit()), kParameters.reserve.max_ranked_credit),
        std::ranges::max_element(node->disks, {}, &DiskModel::pending_age)->pending_age);
  });
  return candidates;
}

// If the logs would fill early in a cap, the cap must leave a swappable node for catch-ups.
bool NeedsSwappableNode(const ClusterModel& model) {
  double disk_count = 0;
  for (const NodeModel& node : model.nodes) {
    if (model.IsCore(node) || model.IsServingVolumes(node)) disk_count += node.disks.size();
  }
  return model.config.policy.shed_reserve_percent > 0 &&
         model.CountFilledLogs(kParameters.reserve.min_cap_endurance) > disk_count;
}

// A large cluster nearly always has a repair, or a read of a server that is off, during a shed.
size_t CountSpareSlots(const ClusterModel& model) {
  constexpr size_t kMinNodeCount = 100;
  constexpr size_t kNodesPerFurtherSlot = 300;
  const size_t node_count = std::ranges::count_if(model.nodes, &NodeModel::is_member);
  if (model.config.policy.shed_reserve_percent == 0 || node_count < kMinNodeCount) return 0;
  return 2 + (node_count / kNodesPerFurtherSlot);
}

void TrackBursts(const ClusterModel& model, const NodeTable<bool>& can_shed, ReservePlan& result) {
  result.burst_starts = model.decisions.reserve.burst_starts;
  const TimePoint overdue_start = model.time - GetMaxBurstTime(model);
  for (const NodeModel& node : model.nodes) {
    std::optional<TimePoint>& start = result.burst_starts[node.id];
    model.TrackStartTime(!can_shed[node.id], start);
    if (!node.is_running() || !IsDrained(model, node) ||
        model.decisions.homes.nodes[node.id].has_lasting_volume) {
      start = overdue_start;
    }
  }
}

// Of the `permanent_count` sheddable permanent nodes, `burst_count` serve a burst.
void CountReliableNodes(const ClusterModel& model, size_t permanent_count, size_t burst_count,
                        ReservePlan& result) {
  // Bursts use up the uncounted nodes before they cause a boot.
  const size_t uncounted_count = std::max<size_t>(
      burst_count,
      DivideRoundingUp(permanent_count, kParameters.reserve.candidates_per_uncounted_node));
  const size_t count = permanent_count - std::min(permanent_count, uncounted_count);
  const ReservePlan& previous = model.decisions.reserve;
  const bool is_held = count > previous.counted_permanent_count &&
                       model.IsWithin(previous.count_time, kParameters.reserve.busy_hold_time);
  result.counted_permanent_count = is_held ? previous.counted_permanent_count : count;
  result.count_time = is_held ? previous.count_time : model.time;
}

void FillReserve(const ClusterModel& model, const NodeTable<bool>& can_shed, ReservePlan& result) {
  size_t powered_count = 0;
  size_t sheddable_count = 0;
  size_t permanent_count = 0;
  size_t booting_count = 0;
  size_t burst_count = 0;
  for (const NodeModel& node : model.nodes) {
    // A node that is not in demand stays powered while it drains.
    if (!model.IsPlannedOn(node) &&
        (!node.is_usable || node.power_state == NodePowerState::kOff || can_shed[node.id])) {
      continue;
    }
    ++powered_count;
    const bool is_in_burst = model.IsWithin(result.burst_starts[node.id], GetMaxBurstTime(model));
    if (!can_shed[node.id] && !is_in_burst) continue;
    ++sheddable_count;
    if (is_in_burst) ++burst_count;
    if (model.IsPermanent(node)) ++permanent_count;
    if (!node.is_running()) ++booting_count;
  }
  CountReliableNodes(model, permanent_count, burst_count, result);
  sheddable_count -= std::max(burst_count, permanent_count - result.counted_permanent_count);
  const size_t swappable_count =
      std::max<size_t>(NeedsSwappableNode(model) ? 1 : 0, CountSpareSlots(model));
  for (const NodeModel* node : ListUnneededNodes(model, can_shed)) {
    // A running node is released only once its replacement has booted.
    const size_t margin = swappable_count + (node->is_running() ? booting_count : 0);
    // A node that has overdrawn its start/stop budget could not afford its next boot.
    const bool must_stay_powered = node->is_starting_or_running() && node->GetBootCredit() < 0;
    const bool is_full = sheddable_count >= model.GetShedCount(powered_count) + margin;
    if (is_full && !must_stay_powered) continue;
    result.causes[node->id] = is_full ? EnergyCause::kCycleBudget : EnergyCause::kReserve;
    result.demands.Raise(node->id, NodeDemand::kReserve);
    ++powered_count;
    ++sheddable_count;
  }
}

}  // namespace

bool IsReserveScheduled(const PolicyConfig& policy, WallTime time) {
  const double hour = ToSeconds(time.time_since_epoch() % 24h) / ToSeconds(1h);
  const bool has_started = hour >= policy.shed_reserve_start_hour;
  const bool has_ended = hour >= policy.shed_reserve_end_hour;
  return policy.shed_reserve_start_hour <= policy.shed_reserve_end_hour ? has_started && !has_ended
                                                                        : has_started || !has_ended;
}

ReservePlan PlanShedReserve(const ClusterModel& model) {
  ReservePlan result;
  const NodeTable<bool> can_shed = FindSheddableNodes(model);
  TrackBursts(model, can_shed, result);
  const PolicyConfig& policy = model.config.policy;
  if (!model.cap &&
      (IsReserveScheduled(policy, model.wall_time) ||
       IsReserveScheduled(policy, model.wall_time + 2 * model.config.node.boot_time))) {
    FillReserve(model, can_shed, result);
  }
  for (const NodeModel& node : model.nodes) {
    if (node.is_usable && node.power_state != NodePowerState::kOff && can_shed[node.id]) {
      result.nodes.push_back(node.id);
    }
    // A check is too short to replace a server of the reserve.
    if (node.is_check_due) result.demands.Raise(node.id, NodeDemand::kCheck);
  }
  return result;
}

}  // namespace spindown
