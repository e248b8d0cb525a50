#include "policy/logs/core_planner.h"

#include <algorithm>
#include <tuple>

namespace spindown {
namespace {

// With three core nodes, any one failure leaves a log pair.
constexpr size_t kMinCoreCount = 3;
// A node replaces a core node only if its resident size is higher by this share of a disk.
constexpr double kCoreHysteresis = 0.5;
// Read misses and scheduled jobs take some standby nodes out of the shed reserve at any time.
constexpr size_t kStandbyNodesPerSpare = 3;
constexpr double kQuietDiskShare = 0.08;
constexpr double kOverflowStartFill = 0.6;
// Among thousands of logs, reclaim has always just emptied one.
constexpr double kOverflowStartMeanFill = 0.65;
constexpr double kOverflowEndFill = 0.2;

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
                      model.cap && node->is_serving_volumes() && prefers_homes,
                      prefers_homes ? node->has_last_homes : !node->has_homes(), node->is_permanent,
                      node->is_running(), node->resident_size + (node->is_core ? hysteresis : 0));
  });
}

size_t CountStandbyNodes(const ClusterModel& model, size_t permanent_count) {
  if (model.cap) return 0;
  const size_t shed_count = model.GetShedCount(permanent_count);
  if (model.kind != PolicyKind::kAdaptive) return shed_count;
  return shed_count + DivideRoundingUp(shed_count, kStandbyNodesPerSpare);
}

// The core is the part of the permanently powered nodes that is needed around the clock. The
// others are free of logs and managers, so they join the shed reserve when their volumes sleep.
void SelectCoreNodes(ClusterModel& model) {
  std::vector<NodeModel*> candidates;
  size_t permanent_count = 0;
  const bool has_core = std::ranges::any_of(model.nodes, &NodeModel::is_core);
  for (NodeModel& node : model.nodes) {
    const bool is_eligible = node.is_usable && !node.is_evacuating && !node.is_restart_pending;
    // A new controller infers the core from the managers.
    node.is_core = is_eligible && (has_core ? node.is_core : node.manager_count > 0);
    if (!is_eligible) continue;
    candidates.push_back(&node);
    if (node.is_permanent && (!model.cap || node.is_running())) ++permanent_count;
  }
  SortCoreCandidates(model, candidates);
  const size_t core_count = std::max(
      kMinCoreCount,
      permanent_count - std::min(permanent_count, CountStandbyNodes(model, permanent_count)));
  for (size_t index = 0; index < candidates.size(); ++index) {
    NodeModel& node = *candidates[index];
    // Under a cap the core does not grow, so that the reserve is intact when the cap ends.
    node.is_core = index < core_count && (!model.cap || node.is_core || index < kMinCoreCount);
    if (node.is_core && node.is_rotation_slot) node.is_core = false;
    if (node.is_core) node.RaiseDemand(NodeDemand::kCore);
  }
}

// Appends and reads delay each other, so logs belong on quiet disks. A server that volumes keep out
// of the shed reserve anyway offers its quiet disks too, and is drained when they go to sleep.
void SelectLogHosts(ClusterModel& model) {
  double core_disk_count = 0;
  double min_core_fill = 1;
  double total_core_fill = 0;
  for (const NodeModel& node : model.nodes) {
    for (const DiskModel& disk : node.disks) {
      if (!node.is_core || !disk.is_usable) continue;
      core_disk_count += 1;
      total_core_fill += disk.report.log_fill_fraction;
      min_core_fill = std::min(min_core_fill, disk.report.log_fill_fraction);
    }
  }
  const bool outgrows_core = model.CountFilledLogs(model.config.policy.reclaim_interval) >
                             kQuietDiskShare * core_disk_count;
  const bool should_start_overflow = min_core_fill > kOverflowStartFill ||
                                     total_core_fill > kOverflowStartMeanFill * core_disk_count;
  const bool can_end_overflow =
      min_core_fill <= kOverflowEndFill && total_core_fill <= kOverflowStartFill * core_disk_count;
  for (NodeModel& node : model.nodes) {
    const bool is_busy = node.demand >= NodeDemand::kServing && node.has_busy_volume();
    // A refused write is worse than a slow shed, so full logs overflow into the reserve.
    const bool has_overflow = node.is_log_host ? !can_end_overflow : should_start_overflow;
    const bool takes_overflow =
        node.is_running() && !node.is_rotation_slot &&
        (has_overflow || model.cap_state.are_logs_filling || model.MustKeepLogs(node));
    node.is_log_host = node.is_core || takes_overflow ||
                       (node.has_last_homes && is_busy && !node.is_rotation_slot &&
                        (outgrows_core || node.is_log_host));
    if (takes_overflow) node.RaiseDemand(NodeDemand::kReclaim);
  }
}

}  // namespace

void PlanCoreNodes(ClusterModel& model) {
  SelectCoreNodes(model);
  SelectLogHosts(model);
}

}  // namespace spindown
