#include "policy/logs/reclaim_planner.h"

#include <algorithm>

namespace spindown {
namespace {

LogPressure SumHostedLogs(const ClusterModel& model) {
  return model.SumLogPressure([&](const NodeModel& node) { return model.IsLogHost(node); });
}

bool AreLogsFilling(const ClusterModel& model) {
  const LogPressure logs = SumHostedLogs(model);
  // Managers request boots at this fill. A cap must let those nodes finish their catch-ups.
  if (model.cap && logs.max_fill >= kThrottleThreshold) return true;
  return logs.ExceedsMeanFill(kParameters.reclaim.urgent_log_fill,
                              model.CountFilledLogs(kParameters.reclaim.log_horizon));
}

// However few its records are, a backlog pins every log segment that has one of them. Returns the
// multiple of the reclaim interval after which it could pin `max_pinned_fill` of the logs.
double ComputePinningFactor(const ClusterModel& model) {
  const double max_factor = kParameters.reclaim.small_backlog_factor;
  const double filled_count = model.CountFilledLogs(model.config.policy.reclaim_interval);
  if (filled_count <= 0) return max_factor;
  return std::clamp(
      kParameters.reclaim.max_pinned_fill * SumHostedLogs(model).log_count / filled_count, 1.0,
      max_factor);
}

// Returns the age of the disk's backlog as a multiple of the age at which its catch-up is due.
double GetRelativeAge(const ClusterModel& model, const DiskModel& disk,
                      double small_backlog_factor) {
  const bool is_small =
      static_cast<double>(disk.pending_bytes) <
      kParameters.reclaim.small_backlog_share * model.disk_costs.mean_log_capacity;
  return ToSeconds(disk.pending_age) /
         (ToSeconds(model.config.policy.reclaim_interval) * (is_small ? small_backlog_factor : 1));
}

double GetMaxRelativeAge(const ClusterModel& model, const NodeModel& node, double pinning_factor) {
  double age = 0;
  for (const DiskModel& disk : node.disks) {
    if (disk.can_catch_up()) age = std::max(age, GetRelativeAge(model, disk, pinning_factor));
  }
  return age;
}

bool IsCatchingUp(const ReclaimSchedule& result, NodeId node) {
  return std::ranges::any_of(result.disks.GetNodeValues(node),
                             [](const auto& disk) { return disk.catch_up_start.has_value(); });
}

// Otherwise a cap would power a reserve node off, and at once boot it for the same catch-up.
void KeepCatchUpUnderCap(const ClusterModel& model, NodeId node, ReclaimSchedule& result) {
  if (model.cap && IsCatchingUp(result, node)) result.demands.Raise(node, NodeDemand::kReclaim);
}

void StartCatchUp(const DiskModel& disk, TimePoint time, ReclaimSchedule& result) {
  std::optional<TimePoint>& start = result.disks[disk.id].catch_up_start;
  if (!start && disk.can_catch_up()) start = time;
}

void EndFinishedCatchUp(const ClusterModel& model, const DiskModel& disk,
                        std::optional<TimePoint>& start) {
  if (!start) return;
  if (!IsSpinning(disk.report.state)) start = model.time;
  if (!disk.is_usable || disk.pending_bytes == 0 || disk.pending_age < model.time - *start) {
    start.reset();
  }
}

// Starts the catch-ups that need no boot, or that cannot wait. Returns true if one is urgent.
bool StartImmediateCatchUps(const ClusterModel& model, bool is_cluster_urgent,
                            double pinning_factor, const NodeModel& node, ReclaimSchedule& result) {
  const bool stays_powered = node.is_running() && model.GetDemand(node) >= NodeDemand::kSecondHome;
  // A boot spins every disk.
  const bool shares_boot =
      node.power_state == NodePowerState::kBooting && !model.cap &&
      GetMaxRelativeAge(model, node, pinning_factor) >= kParameters.reclaim.early_age;
  bool is_node_urgent = false;
  for (const DiskModel& disk : node.disks) {
    ReclaimSchedule::Disk& state = result.disks[disk.id];
    EndFinishedCatchUp(model, disk, state.catch_up_start);
    state.is_urgent = false;
    const bool is_urgent = disk.pending_bytes > 0 && (is_cluster_urgent || disk.is_backlog_urgent);
    // A disk that a read has spun up takes its catch-up early, which saves a start/stop cycle.
    const double due_age = IsSpinning(disk.report.state) ? kParameters.reclaim.early_age : 1;
    // An overdrawn budget would keep all disks of a server of second homes spinning for hours.
    const bool can_afford_spin_up = model.kind != PolicyKind::kAdaptive ||
                                    model.IsPermanent(node) || disk.is_spinning_or_starting() ||
                                    disk.cycle_credit >= 1;
    if (is_urgent || shares_boot ||
        (stays_powered && can_afford_spin_up &&
         GetRelativeAge(model, disk, pinning_factor) >= due_age)) {
      StartCatchUp(disk, model.time, result);
    }
    if (is_urgent && disk.is_usable) state.last_urgent_time = model.time;
    if ((is_urgent || (is_cluster_urgent && !model.should_reclaim_all)) &&
        model.IsWithin(state.last_urgent_time, kParameters.reclaim.urgent_hold_time)) {
      state.is_urgent = true;
      is_node_urgent = true;
    }
  }
  return is_node_urgent;
}

// Returns the highest relative age on `node`, or 0 if a disk cannot afford the boot.
double GetCatchUpPriority(const ClusterModel& model, const NodeModel& node, double pinning_factor) {
  if (node.GetBootCredit() < 1) return 0;
  const double priority = GetMaxRelativeAge(model, node, pinning_factor);
  // A catch-up that is half due shares the boot of a periodic check.
  return node.is_check_due ? 2 * priority : priority;
}

}  // namespace

ReclaimSchedule PlanCatchUps(const ClusterModel& model) {
  ReclaimSchedule result = model.decisions.reclaim;
  result.demands = {};
  for (const NodeModel& node : model.nodes) {
    for (const DiskModel& disk : node.disks) {
      if (model.decisions.disks[disk.id].starts_catch_up) {
        StartCatchUp(disk, model.time - model.elapsed, result);
      }
    }
  }
  for (const DiskId id : model.decisions.homes.forced_catch_ups) {
    StartCatchUp(model.GetDisk(id), model.time, result);
  }

  if (AreLogsFilling(model)) result.last_log_pressure_time = model.time;
  const bool is_cluster_urgent =
      model.should_reclaim_all ||
      model.IsWithin(result.last_log_pressure_time, kParameters.reclaim.urgent_hold_time);
  const double pinning_factor = ComputePinningFactor(model);
  size_t catch_up_count = 0;
  std::vector<std::pair<double, NodeId>> due_nodes;
  for (const NodeModel& node : model.nodes) {
    const bool is_otherwise_off = model.GetDemand(node) == NodeDemand::kNone;
    if (StartImmediateCatchUps(model, is_cluster_urgent, pinning_factor, node, result)) {
      result.demands.Raise(node.id, NodeDemand::kUrgentReclaim);
    }
    if (is_cluster_urgent && node.is_running() && !model.should_reclaim_all) {
      result.demands.Raise(node.id, NodeDemand::kReserve);
    }
    KeepCatchUpUnderCap(model, node.id, result);
    if (!is_otherwise_off) continue;
    if (IsCatchingUp(result, node.id)) {
      result.demands.Raise(node.id, NodeDemand::kReclaim);
      ++catch_up_count;
    } else if (const double priority = GetCatchUpPriority(model, node, pinning_factor);
               priority >= 1) {
      due_nodes.emplace_back(-priority, node.id);
    }
  }

  std::ranges::sort(due_nodes);
  for (const auto& [priority, id] : due_nodes) {
    if (catch_up_count++ >=
        std::max<size_t>(1, model.nodes.size() / kParameters.reclaim.servers_per_catch_up)) {
      break;
    }
    result.demands.Raise(id, NodeDemand::kReclaim);
    for (const DiskModel& disk : model.nodes[id].disks) StartCatchUp(disk, model.time, result);
  }
  return result;
}

}  // namespace spindown
