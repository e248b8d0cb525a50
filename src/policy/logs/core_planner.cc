#include "policy/logs/core_planner.h"

#include <algorithm>
#include <ranges>
#include <span>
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

// Orders `nodes` so that each prefix has about the same share of every rack, and keeps the order
// within a rack. The nodes outside racks are spread like one rack.
void InterleaveRacks(const FailureDomainMap& domains, std::span<NodeModel*> nodes) {
  std::map<FailureDomain, std::vector<NodeModel*>> racks;
  for (NodeModel* node : nodes) {
    racks[domains.IsInRack(node->id) ? domains.GetDomain(node->id) : FailureDomain{}].push_back(
        node);
  }
  std::vector<std::tuple<double, bool, NodeId, NodeModel*>> ranks;
  for (const auto& [domain, members] : racks) {
    for (size_t index = 0; index < members.size(); ++index) {
      NodeModel* const node = members[index];
      ranks.emplace_back((static_cast<double>(index) + 0.5) / static_cast<double>(members.size()),
                         !node->is_core, node->id, node);
    }
  }
  std::ranges::sort(ranks);
  std::ranges::copy(ranks | std::views::elements<3>, nodes.begin());
}

// The best candidate comes first.
void SortCoreCandidates(const ClusterModel& model, std::vector<NodeModel*>& candidates) {
  const double hysteresis = kCoreHysteresis * static_cast<double>(model.profile.capacity);
  // A single server with homes is left out, so that all its disks can sleep. Ties go to the last
  // nodes, since placement fills the first.
  const bool prefers_homes = model.kind == PolicyKind::kAlwaysOn ||
                             std::ranges::count_if(candidates, &NodeModel::has_last_homes) > 1;
  if (!prefers_homes) std::ranges::reverse(candidates);
  const auto get_tier = [&](const NodeModel* node) {
    return std::tuple(std::ranges::any_of(node->disks, &DiskModel::is_usable), !node->is_rack_down,
                      !model.cap || node->is_running(),
                      model.cap && node->is_serving_volumes() && prefers_homes,
                      prefers_homes ? node->has_last_homes : !node->has_homes(), node->is_permanent,
                      node->is_running());
  };
  std::ranges::stable_sort(candidates, std::greater(), [&](const NodeModel* node) {
    return std::pair(get_tier(node), node->resident_size + (node->is_core ? hysteresis : 0));
  });
  if (!model.domains.has_racks()) return;
  for (auto first = candidates.begin(); first != candidates.end();) {
    const auto end = std::ranges::upper_bound(first, candidates.end(), get_tier(*first),
                                              std::greater(), get_tier);
    InterleaveRacks(model.domains, {first, end});
    first = end;
  }
}

// Returns the best candidates that leave a log pair after any one failure: one node in each of
// three racks, or else two in each of two.
std::vector<NodeModel*> SelectMinimalCore(const ClusterModel& model,
                                          const std::vector<NodeModel*>& candidates) {
  std::vector<NodeModel*> selected;
  std::map<FailureDomain, size_t> rack_counts;
  for (const size_t max_per_rack : {1, 2}) {
    for (NodeModel* node : candidates) {
      if (rack_counts.size() == kMinCoreCount) break;
      if (node->is_rotation_slot || !node->has_log_disk()) continue;
      const bool is_boot_costly = node->is_rack_down || (model.cap && !node->is_running());
      if (is_boot_costly && selected.size() >= kMinLoggerCount) continue;
      size_t& count = rack_counts[model.domains.GetDomain(node->id)];
      if (count == max_per_rack || std::ranges::count(selected, node) > 0) continue;
      ++count;
      selected.push_back(node);
    }
  }
  return selected;
}

// While the running core is in one rack, writes need any running node of another. If none runs and
// every other rack is down, all their nodes boot: RackMonitor needs the failure of each.
void DemandSecondRack(ClusterModel& model) {
  if (!model.domains.has_racks()) return;
  std::vector<NodeId> loggers;
  for (const NodeModel& node : model.nodes) {
    if (node.is_core && node.is_running() && node.has_log_disk()) loggers.push_back(node.id);
  }
  const auto adds_rack = [&](const NodeModel& node) {
    return (loggers.empty() || model.domains.AreSeparate(node.id, loggers.front())) &&
           node.has_log_disk();
  };
  if (model.domains.SpansTwoDomains(loggers)) return;
  for (NodeModel& node : model.nodes) {
    if (!node.is_running_or_draining() || !adds_rack(node)) continue;
    node.RaiseDemand(NodeDemand::kCore);
    if (!loggers.empty()) return;
    loggers.push_back(node.id);
  }
  if (std::ranges::any_of(model.nodes, [&](const NodeModel& node) {
        return node.is_core && !node.is_rack_down && adds_rack(node);
      })) {
    return;
  }
  for (NodeModel& node : model.nodes) {
    if (adds_rack(node)) node.RaiseDemand(NodeDemand::kCore);
  }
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
  size_t min_core_count = kMinCoreCount;
  if (model.domains.has_racks()) {
    const std::vector<NodeModel*> required = SelectMinimalCore(model, candidates);
    std::ranges::stable_partition(
        candidates, [&](NodeModel* node) { return std::ranges::count(required, node) > 0; });
    min_core_count = std::max(min_core_count, required.size());
  }
  const size_t core_count = std::max(
      min_core_count,
      permanent_count - std::min(permanent_count, CountStandbyNodes(model, permanent_count)));
  for (size_t index = 0; index < candidates.size(); ++index) {
    NodeModel& node = *candidates[index];
    // Under a cap the core does not grow, so that the reserve is intact when the cap ends.
    node.is_core = index < core_count && (!model.cap || node.is_core || index < min_core_count);
    if (node.is_core && node.is_rotation_slot) node.is_core = false;
    if (node.is_core) node.RaiseDemand(NodeDemand::kCore);
  }
}

// The fill of the emptiest log of the core. With racks, a pair also needs a log of another rack.
double GetMinCoreFill(const ClusterModel& model) {
  double min_fill = 1;
  double other_rack_fill = 1;
  NodeId emptiest_node = 0;
  for (const NodeModel& node : model.nodes) {
    if (!node.is_core) continue;
    double fill = 1;
    for (const DiskModel& disk : node.disks) {
      if (disk.is_usable) fill = std::min(fill, disk.report.log_fill_fraction);
    }
    if (model.domains.AreSeparate(node.id, emptiest_node)) {
      other_rack_fill = std::min(other_rack_fill, std::max(fill, min_fill));
    }
    if (fill < min_fill) emptiest_node = node.id;
    min_fill = std::min(min_fill, fill);
  }
  const bool needs_other_rack =
      model.domains.has_racks() && !model.nodes[emptiest_node].allows_same_rack_logs;
  return needs_other_rack ? other_rack_fill : min_fill;
}

// Appends and reads delay each other, so logs belong on quiet disks. A server that volumes keep out
// of the shed reserve anyway offers its quiet disks too, and is drained when they go to sleep.
void SelectLogHosts(ClusterModel& model) {
  double core_disk_count = 0;
  const double min_core_fill = GetMinCoreFill(model);
  double total_core_fill = 0;
  for (const NodeModel& node : model.nodes) {
    for (const DiskModel& disk : node.disks) {
      if (!node.is_core || !disk.is_usable) continue;
      core_disk_count += 1;
      total_core_fill += disk.report.log_fill_fraction;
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
  DemandSecondRack(model);
  SelectLogHosts(model);
}

}  // namespace spindown
