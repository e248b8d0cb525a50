#include "policy/logs/reclaim_planner.h"

#include <algorithm>

namespace spindown {
namespace {

// A backlog below this share of one log waits for kSmallBacklogFactor reclaim intervals.
constexpr double kSmallBacklogShare = 0.02;
constexpr int kSmallBacklogFactor = 5;
// Every backlog is urgent if the usable logs exceed this fill, or would within kLogHorizon.
constexpr double kUrgentLogFill = 0.6;
constexpr Duration kLogHorizon = 10min;
// Urgency outlasts its cause by this long, since the logs may fill again faster than a server
// boots.
constexpr Duration kUrgentHoldTime = 5min;
// One in this many servers may be powered only for a turn that is not urgent.
constexpr size_t kServersPerTurn = 8;

bool AreLogsFilling(const ClusterModel& model) {
  double total_fill = 0;
  double disk_count = 0;
  for (const NodeModel& node : model.nodes) {
    if (!node.is_log_host) continue;
    for (const DiskModel& disk : node.disks) {
      if (!disk.is_usable) continue;
      // Managers request boots at this fill. A cap must let those nodes finish their turns.
      if (model.cap && disk.report.log_fill_fraction >= kThrottleThreshold) return true;
      total_fill += disk.report.log_fill_fraction;
      disk_count += 1;
    }
  }
  return total_fill + model.CountFilledLogs(kLogHorizon) > kUrgentLogFill * disk_count;
}

// Returns the age of the disk's backlog as a multiple of the age at which its turn is due.
double GetRelativeAge(const ClusterModel& model, const DiskModel& disk) {
  const bool is_small = static_cast<double>(disk.pending_bytes) <
                        kSmallBacklogShare * static_cast<double>(model.profile.log_capacity);
  return ToSeconds(disk.pending_age) /
         ToSeconds(model.config.policy.reclaim_interval * (is_small ? kSmallBacklogFactor : 1));
}

bool HasTurn(const NodeModel& node) {
  return std::ranges::any_of(node.disks,
                             [](const DiskModel& disk) { return disk.turn_start.has_value(); });
}

void EndFinishedTurn(const ClusterModel& model, DiskModel& disk) {
  if (!disk.turn_start) return;
  if (!IsSpinning(disk.report.state)) disk.turn_start = model.time;
  if (!disk.is_usable || disk.pending_bytes == 0 ||
      disk.pending_age < model.time - *disk.turn_start) {
    disk.turn_start.reset();
  }
}

// Starts the turns that need no boot, or that cannot wait. Returns true if one is urgent.
bool StartImmediateTurns(const ClusterModel& model, bool is_cluster_urgent, NodeModel& node) {
  const bool stays_powered = node.is_running() && node.demand >= NodeDemand::kSecondHome;
  bool is_node_urgent = false;
  for (DiskModel& disk : node.disks) {
    EndFinishedTurn(model, disk);
    const bool is_urgent = disk.pending_bytes > 0 && (is_cluster_urgent || disk.is_backlog_urgent);
    // A disk that a read has spun up takes its turn early, which saves a start/stop cycle.
    const double due_age = IsSpinning(disk.report.state) ? 0.25 : 1;
    if (is_urgent || (stays_powered && GetRelativeAge(model, disk) >= due_age)) {
      disk.StartTurn(model.time);
    }
    if (is_urgent && disk.is_usable) disk.last_urgent_time = model.time;
    if ((is_urgent || (is_cluster_urgent && !model.should_reclaim_all)) &&
        model.IsWithin(disk.last_urgent_time, kUrgentHoldTime)) {
      disk.is_needed_for_homes = true;
      disk.AddCause(EnergyCause::kReclaim);
      is_node_urgent = true;
    }
  }
  return is_node_urgent;
}

// Returns the highest relative age on `node`, or 0 if a disk cannot afford the boot.
double GetTurnPriority(const ClusterModel& model, const NodeModel& node) {
  if (node.GetBootCredit() < 1) return 0;
  double priority = 0;
  for (const DiskModel& disk : node.disks) {
    if (!disk.is_usable || disk.pending_bytes == 0) continue;
    priority = std::max(priority, GetRelativeAge(model, disk));
  }
  return priority;
}

}  // namespace

void PlanReclaimTurns(ClusterModel& model) {
  if (AreLogsFilling(model)) model.last_log_pressure_time = model.time;
  const bool is_cluster_urgent =
      model.should_reclaim_all || model.IsWithin(model.last_log_pressure_time, kUrgentHoldTime);
  size_t turn_count = 0;
  std::vector<std::pair<double, NodeId>> due_nodes;
  for (NodeModel& node : model.nodes) {
    const bool is_otherwise_off = node.demand == NodeDemand::kNone;
    if (StartImmediateTurns(model, is_cluster_urgent, node)) {
      node.RaiseDemand(NodeDemand::kUrgentReclaim);
    }
    if (is_cluster_urgent && node.is_running() && !model.should_reclaim_all) {
      if (node.demand == NodeDemand::kNone) node.reserve_cause = EnergyCause::kReclaim;
      node.RaiseDemand(NodeDemand::kReserve);
    }
    if (!is_otherwise_off) continue;
    if (HasTurn(node)) {
      node.RaiseDemand(NodeDemand::kReclaim);
      ++turn_count;
    } else if (const double priority = GetTurnPriority(model, node); priority >= 1) {
      due_nodes.emplace_back(-priority, node.id);
    }
  }

  std::ranges::sort(due_nodes);
  for (const auto& [priority, id] : due_nodes) {
    if (turn_count++ >= std::max<size_t>(1, model.nodes.size() / kServersPerTurn)) break;
    model.nodes[id].RaiseDemand(NodeDemand::kReclaim);
    for (DiskModel& disk : model.nodes[id].disks) disk.StartTurn(model.time);
  }
}

}  // namespace spindown
