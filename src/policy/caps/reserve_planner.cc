#include "policy/caps/reserve_planner.h"

#include <algorithm>
#include <cmath>
#include <tuple>

namespace spindown {
namespace {

constexpr Duration kRecentReadTime = 10s;
constexpr Duration kMinCapEndurance = 1h;
// A read miss takes a node with sleeping volumes out of the reserve faster than another boots.
constexpr size_t kStandbyNodesPerUncountedNode = 8;
// A stray burst takes a node out of the reserve for a spin-up and at most this time. A replacement
// would finish its boot only afterwards.
constexpr Duration kMaxBurstTime = 35s;

bool IsReserveScheduled(const PolicyConfig& policy, WallTime time) {
  const double hour = ToSeconds(time.time_since_epoch() % 24h) / ToSeconds(1h);
  const bool has_started = hour >= policy.shed_reserve_start_hour;
  const bool has_ended = hour >= policy.shed_reserve_end_hour;
  return policy.shed_reserve_start_hour <= policy.shed_reserve_end_hour ? has_started && !has_ended
                                                                        : has_started || !has_ended;
}

bool IsDrained(const NodeModel& node) {
  return node.can_power_off && !node.is_core && !node.has_streams && node.manager_count == 0;
}

bool CanShed(const NodeModel& node) {
  return IsDrained(node) && node.demand < NodeDemand::kCore && !node.has_recent_read;
}

Duration GetMaxBurstTime(const ClusterModel& model) {
  return model.profile.spin_up_time + kMaxBurstTime;
}

// A read of a disk that spins for another reason does not wake its volume.
void MarkRecentlyReadNodes(ClusterModel& model) {
  for (NodeModel& node : model.nodes) node.has_recent_read = false;
  for (const auto& [id, volume] : model.volumes) {
    if (volume.is_awake() || volume.history.idle_time() >= kRecentReadTime) continue;
    VisitServingDisks(model, volume, [&](const DiskModel& disk, double /*share*/) {
      model.nodes[disk.id.node].has_recent_read = true;
    });
  }
}

// Prefers a node that is already powered, then one whose disks can afford a boot and a spin-down,
// and then the one whose reclaim turn comes first.
std::vector<NodeModel*> ListReserveCandidates(ClusterModel& model) {
  std::vector<NodeModel*> candidates;
  for (NodeModel& node : model.nodes) {
    if (node.is_usable && node.demand == NodeDemand::kNone && CanShed(node)) {
      candidates.push_back(&node);
    }
  }
  std::ranges::stable_sort(candidates, std::greater(), [](const NodeModel* node) {
    return std::tuple(
        node->is_starting_or_running(), node->is_running(), !node->is_rack_down,
        std::min(std::floor(node->GetBootCredit()), 2.0),
        std::ranges::max_element(node->disks, {}, &DiskModel::pending_age)->pending_age);
  });
  return candidates;
}

// If the logs would fill early in a cap, the cap must leave a slot for reclaim turns.
bool NeedsRotationSlot(const ClusterModel& model) {
  double disk_count = 0;
  for (const NodeModel& node : model.nodes) {
    if (node.is_core || node.is_serving_volumes()) disk_count += node.disks.size();
  }
  return model.config.policy.shed_reserve_percent > 0 &&
         model.CountFilledLogs(kMinCapEndurance) > disk_count;
}

}  // namespace

void ReservePlanner::TrackBursts(const ClusterModel& model) {
  burst_starts_.resize(model.nodes.size());
  const TimePoint overdue_start = model.time - GetMaxBurstTime(model);
  for (const NodeModel& node : model.nodes) {
    std::optional<TimePoint>& start = burst_starts_[node.id];
    model.TrackStartTime(!CanShed(node), start);
    if (!node.is_running() || !IsDrained(node)) start = overdue_start;
  }
  for (const auto& [id, volume] : model.volumes) {
    const bool can_sleep_soon = volume.stall_decision == StallDecision::kWithinBudget &&
                                volume.volume_class() != VolumeClass::kArchive;
    if (!volume.is_awake() || can_sleep_soon) continue;
    VisitServingDisks(model, volume, [&](const DiskModel& disk, double /*share*/) {
      burst_starts_[disk.id.node] = overdue_start;
    });
  }
}

void ReservePlanner::FillReserve(ClusterModel& model) const {
  size_t powered_count = 0;
  size_t sheddable_count = 0;
  size_t standby_count = 0;
  size_t booting_count = 0;
  size_t burst_count = 0;
  for (const NodeModel& node : model.nodes) {
    // A node that is not in demand stays powered while it drains.
    if (!node.is_planned_on() &&
        (!node.is_usable || node.power_state == NodePowerState::kOff || CanShed(node))) {
      continue;
    }
    ++powered_count;
    const bool is_in_burst = model.IsWithin(burst_starts_[node.id], GetMaxBurstTime(model));
    if (!CanShed(node) && !is_in_burst) continue;
    ++sheddable_count;
    if (is_in_burst) ++burst_count;
    if (node.is_permanent) ++standby_count;
    if (!node.is_running()) ++booting_count;
  }
  // Bursts use up the uncounted nodes before they cause a boot.
  sheddable_count -=
      std::max<size_t>(burst_count, DivideRoundingUp(standby_count, kStandbyNodesPerUncountedNode));
  const size_t slot_count = NeedsRotationSlot(model) ? 1 : 0;
  for (NodeModel* node : ListReserveCandidates(model)) {
    // A running node is released only once its replacement has booted.
    const size_t margin = slot_count + (node->is_running() ? booting_count : 0);
    // A node that has overdrawn its start/stop budget could not afford its next boot.
    const bool must_stay_powered = node->is_starting_or_running() && node->GetBootCredit() < 0;
    const bool is_full = sheddable_count >= model.GetShedCount(powered_count) + margin;
    if (is_full && !must_stay_powered) continue;
    node->reserve_cause = is_full ? EnergyCause::kCycleBudget : EnergyCause::kReserve;
    node->RaiseDemand(NodeDemand::kReserve);
    ++powered_count;
    ++sheddable_count;
  }
}

std::vector<NodeId> ReservePlanner::PlanShedReserve(ClusterModel& model) {
  MarkRecentlyReadNodes(model);
  TrackBursts(model);
  const PolicyConfig& policy = model.config.policy;
  if (!model.cap &&
      (IsReserveScheduled(policy, model.wall_time) ||
       IsReserveScheduled(policy, model.wall_time + 2 * model.config.node.boot_time))) {
    FillReserve(model);
  }
  std::vector<NodeId> reserve;
  for (const NodeModel& node : model.nodes) {
    if (node.is_usable && node.power_state != NodePowerState::kOff && CanShed(node)) {
      reserve.push_back(node.id);
    }
  }
  return reserve;
}

}  // namespace spindown
