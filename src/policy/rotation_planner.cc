#include "policy/rotation_planner.h"

#include <algorithm>
#include <tuple>
#include <vector>

namespace spindown {
namespace {

// At this mean fill, the records of three nodes still fit in the logs of two.
constexpr double kMaxFillWithoutSlot = 0.45;
constexpr Duration kFillHorizon = 2min;

// The node that should keep its logs longest comes first.
std::vector<NodeModel*> ListRunningNodes(ClusterModel& model) {
  std::vector<NodeModel*> nodes;
  for (NodeModel& node : model.nodes) {
    if (node.is_running()) nodes.push_back(&node);
  }
  std::ranges::stable_sort(nodes, std::greater(), [](const NodeModel* node) {
    return std::tuple(node->is_serving_volumes(), !node->is_rotation_slot, node->SumReadRates(),
                      node->SumLiveLogBytes());
  });
  return nodes;
}

bool NeedsReclaimTurns(const ClusterModel& model) {
  const LogUse logs = model.SumLogUse(&NodeModel::is_running);
  return logs.total_fill + model.CountFilledLogs(kFillHorizon) >
             kMaxFillWithoutSlot * logs.log_count ||
         std::ranges::any_of(model.nodes, [](const NodeModel& node) {
           return std::ranges::any_of(node.disks, &DiskModel::is_backlog_urgent);
         });
}

}  // namespace

void PlanRotationSlots(ClusterModel& model) {
  const bool is_capped = model.cap && model.kind == PolicyKind::kAdaptive;
  std::vector<NodeModel*> loggers = is_capped ? ListRunningNodes(model) : std::vector<NodeModel*>();
  model.cap_needs_turns =
      is_capped && !model.cap->is_soft && (model.cap_needs_turns || NeedsReclaimTurns(model));
  const size_t serving_count = std::ranges::count_if(loggers, &NodeModel::is_serving_volumes);
  if (serving_count >= kMinLoggerCount) loggers.resize(serving_count);
  if (model.cap_needs_turns && model.cap_machine_count &&
      loggers.size() >= model.cap_machine_count && loggers.size() > kMinLoggerCount) {
    loggers.resize(std::max(kMinLoggerCount + 1, *model.cap_machine_count) - 1);
  }
  const bool has_slots = loggers.size() >= kMinLoggerCount &&
                         (serving_count >= kMinLoggerCount || model.cap_needs_turns);
  for (NodeModel& node : model.nodes) node.is_rotation_slot = has_slots;
  for (NodeModel* node : loggers) node->is_rotation_slot = false;
}

}  // namespace spindown
