#include "policy/logs/rotation_planner.h"

#include <algorithm>
#include <tuple>
#include <vector>

namespace spindown {
namespace {

// At this mean fill, the records of three nodes still fit in the logs of two.
constexpr double kMaxFillWithoutSlot = 0.45;
constexpr Duration kFillHorizon = 2min;
// In a shorter cap, a read of a node that is off is too unlikely to drain a node in advance.
constexpr Duration kShortCapTime = 30min;

bool NeedsReclaimTurns(const ClusterModel& model) {
  const LogUse logs = model.SumLogUse(&NodeModel::is_running);
  return logs.total_fill + model.CountFilledLogs(kFillHorizon) >
             kMaxFillWithoutSlot * logs.log_count ||
         std::ranges::any_of(model.nodes, [](const NodeModel& node) {
           return std::ranges::any_of(node.disks, &DiskModel::is_backlog_urgent);
         });
}

bool ExpectsReadsOfOffNodes(const ClusterModel& model) {
  if (model.IsWithin(model.cap_state.start_time, kShortCapTime)) return false;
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
std::vector<NodeModel*> ListLoggers(ClusterModel& model, bool needs_serving_loggers) {
  const bool are_logs_filling = model.cap_state.are_logs_filling;
  std::vector<NodeModel*> loggers;
  for (NodeModel& node : model.nodes) {
    const bool is_preferred =
        node.is_serving_volumes() || !needs_serving_loggers || model.MustKeepLogs(node);
    const bool is_logger = are_logs_filling
                               ? !node.is_rotation_slot && (is_preferred || node.has_streams)
                               : is_preferred;
    if (node.is_running() && is_logger) loggers.push_back(&node);
  }
  std::ranges::stable_sort(loggers, std::greater(), [](const NodeModel* node) {
    return std::tuple(node->has_busy_volume(), !node->is_rotation_slot, node->SumReadRates(),
                      node->SumLiveLogBytes());
  });
  return loggers;
}

// If all `loggers` are in one rack, adds a node of another. It may displace the last logger.
void AddSecondRack(ClusterModel& model, size_t max_count, std::vector<NodeModel*>& loggers) {
  const auto first = std::ranges::find_if(loggers, &NodeModel::has_log_disk);
  if (!model.domains.has_racks() || first == loggers.end()) return;
  const auto adds_rack = [&model, first_id = (*first)->id](const NodeModel* node) {
    return model.domains.AreSeparate(first_id, node->id) && node->has_log_disk();
  };
  if (std::ranges::any_of(loggers, adds_rack)) return;
  const auto get_rank = [](const NodeModel& node) {
    return std::tuple(node.is_running_or_draining(), node.is_starting_or_running(),
                      !node.is_rack_down, node.is_core, node.has_streams,
                      node.is_serving_volumes());
  };
  NodeModel* best = nullptr;
  for (NodeModel& node : model.nodes) {
    if (adds_rack(&node) && (best == nullptr || get_rank(node) > get_rank(*best))) best = &node;
  }
  if (best == nullptr) return;
  if (loggers.size() == max_count && first + 1 != loggers.end()) loggers.pop_back();
  loggers.push_back(best);
}

}  // namespace

void PlanRotationSlots(ClusterModel& model) {
  if (!model.cap) {
    for (NodeModel& node : model.nodes) node.is_rotation_slot = false;
    return;
  }
  CapState& state = model.cap_state;
  state.are_logs_filling = !model.cap->is_soft && NeedsReclaimTurns(model);
  state.needs_slot = !model.cap->is_soft &&
                     (state.needs_slot || state.are_logs_filling || ExpectsReadsOfOffNodes(model));
  state.keeps_log_hosts =
      model.SumLogUse(&NodeModel::is_running).total_fill >
      kMaxFillWithoutSlot * model.SumLogUse(&NodeModel::is_serving_volumes).log_count;
  const size_t serving_count = std::ranges::count_if(model.nodes, &NodeModel::is_serving_volumes);
  const bool needs_serving_loggers =
      model.kind == PolicyKind::kAdaptive && serving_count >= kMinLoggerCount;
  std::vector<NodeModel*> loggers = ListLoggers(model, needs_serving_loggers);
  const size_t max_count = state.needs_slot && state.machine_count
                               ? std::max(kMinLoggerCount + 1, *state.machine_count) - 1
                               : model.nodes.size();
  loggers.resize(std::min(loggers.size(), max_count));
  if (loggers.size() >= kMinLoggerCount) AddSecondRack(model, max_count, loggers);
  const bool has_slots =
      loggers.size() >= kMinLoggerCount && (needs_serving_loggers || state.needs_slot);
  for (NodeModel& node : model.nodes) node.is_rotation_slot = has_slots;
  for (NodeModel* node : loggers) node->is_rotation_slot = false;
}

}  // namespace spindown
