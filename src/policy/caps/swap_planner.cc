#include "policy/caps/swap_planner.h"

#include <algorithm>
#include <tuple>
#include <vector>

namespace spindown {
namespace {

bool NeedsCatchUps(const ClusterModel& model) {
  const LogPressure logs = model.SumLogPressure(&NodeModel::is_running);
  return logs.ExceedsMeanFill(kParameters.caps.max_fill_without_swaps,
                              model.CountFilledLogs(kParameters.caps.fill_horizon)) ||
         std::ranges::any_of(model.nodes, [](const NodeModel& node) {
           return std::ranges::any_of(node.disks, &DiskModel::is_backlog_urgent);
         });
}

bool ExpectsReadsOfOffNodes(const ClusterModel& model) {
  if (model.IsWithin(model.cap_start_time, kParameters.caps.short_cap_time)) return false;
  const auto is_off = [&](const HomeGroup& group) {
    return std::ranges::none_of(group.readable_disks,
                                [&](DiskId disk) { return model.nodes[disk.node].is_running(); });
  };
  return std::ranges::any_of(model.volumes, [&](const auto& entry) {
    return std::ranges::any_of(entry.second.layout.groups, is_off);
  });
}

// Returns the running nodes that may hold logs. The node that should keep them longest comes first.
// Filling logs may be impossible to drain, so no slot changes roles with a logger meanwhile.
std::vector<const NodeModel*> ListLoggers(const ClusterModel& model, const SwapPlan& result,
                                          bool needs_serving_loggers) {
  std::vector<const NodeModel*> loggers;
  for (const NodeModel& node : model.nodes) {
    const bool is_preferred = model.IsServingVolumes(node) || !needs_serving_loggers ||
                              (result.keeps_log_hosts && model.IsLogHost(node) && node.has_streams);
    const bool is_logger = result.are_logs_filling
                               ? !model.IsSwappable(node) && (is_preferred || node.has_streams)
                               : is_preferred;
    if (node.is_running() && is_logger) loggers.push_back(&node);
  }
  std::ranges::stable_sort(loggers, std::greater(), [&](const NodeModel* node) {
    return std::tuple(model.HasBusyVolume(*node), !model.IsSwappable(*node),
                      model.SumReadRates(*node), node->SumLiveLogBytes());
  });
  return loggers;
}

// If all `loggers` are in one rack, adds a node of another. It may displace the last logger.
void AddSecondRack(const ClusterModel& model, size_t max_count,
                   std::vector<const NodeModel*>& loggers) {
  const auto first = std::ranges::find_if(loggers, &NodeModel::has_log_disk);
  if (!model.domains.has_racks() || first == loggers.end()) return;
  const auto adds_rack = [&model, first_id = (*first)->id](const NodeModel* node) {
    return model.domains.AreSeparate(first_id, node->id) && node->has_log_disk();
  };
  if (std::ranges::any_of(loggers, adds_rack)) return;
  const auto get_rank = [&](const NodeModel& node) {
    return std::tuple(node.is_running_or_draining(), node.is_starting_or_running(),
                      !node.is_rack_down, model.IsCore(node), node.has_streams,
                      model.IsServingVolumes(node));
  };
  const NodeModel* best = nullptr;
  for (const NodeModel& node : model.nodes) {
    if (adds_rack(&node) && (best == nullptr || get_rank(node) > get_rank(*best))) best = &node;
  }
  if (best == nullptr) return;
  if (loggers.size() == max_count && first + 1 != loggers.end()) loggers.pop_back();
  loggers.push_back(best);
}

}  // namespace

SwapPlan PlanSwappableNodes(const ClusterModel& model) {
  if (!model.cap) return {};
  const auto is_serving = [&](const NodeModel& node) { return model.IsServingVolumes(node); };
  const std::optional<size_t> machine_count = model.decisions.cap.machine_count;
  SwapPlan result;
  result.are_logs_filling = !model.cap->is_soft && NeedsCatchUps(model);
  result.needs_swappable_node =
      !model.cap->is_soft &&
      (model.decisions.swaps.needs_swappable_node || result.are_logs_filling ||
       ExpectsReadsOfOffNodes(model) || model.decisions.exchange.copy_wait_start);
  result.keeps_log_hosts =
      model.SumLogPressure(&NodeModel::is_running).total_fill >
      kParameters.caps.max_fill_without_swaps * model.SumLogPressure(is_serving).log_count;
  const size_t serving_count = std::ranges::count_if(model.nodes, is_serving);
  const bool needs_serving_loggers =
      model.kind == PolicyKind::kAdaptive && serving_count >= kMinLoggerCount;
  std::vector<const NodeModel*> loggers = ListLoggers(model, result, needs_serving_loggers);
  const size_t max_count = result.needs_swappable_node && machine_count
                               ? std::max(kMinLoggerCount + 1, *machine_count) - 1
                               : model.nodes.size();
  loggers.resize(std::min(loggers.size(), max_count));
  if (loggers.size() >= kMinLoggerCount) AddSecondRack(model, max_count, loggers);
  const bool allows_swaps =
      loggers.size() >= kMinLoggerCount && (needs_serving_loggers || result.needs_swappable_node);
  for (const NodeModel& node : model.nodes) result.is_swappable[node.id] = allows_swaps;
  for (const NodeModel* node : loggers) result.is_swappable[node->id] = false;
  return result;
}

}  // namespace spindown
