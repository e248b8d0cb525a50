#include "controller/membership/node_service.h"

namespace spindown {
namespace {

Result<> RequireBmc(const NodeEntry& node) {
  if (!node.record().bmc_url.empty()) return {};
  return MakeError(ErrorCode::kConflict, "node {} has no BMC address", FormatNodeName(node.id()));
}

}  // namespace

Task<Result<>> NodeService::ApplyAction(NodeId id, NodeAction action,
                                        CancellationCheck is_cancelled) {
  NodeEntry* const node = cluster_.FindNode(id);
  if (node == nullptr || (node->record().is_removed && action != NodeAction::kRemove)) {
    co_return MakeError(ErrorCode::kNotFound, "node {} does not exist", FormatNodeName(id));
  }
  switch (action) {
    case NodeAction::kDrain:
      co_return co_await evacuations_.StartEvacuation({.unit = {id}});
    case NodeAction::kUndrain:
      if (Result<> cancelled = co_await restarts_.CancelRestart(*node); !cancelled) {
        co_return cancelled;
      }
      co_return co_await evacuations_.CancelEvacuation({id});
    case NodeAction::kRemove:
      co_return co_await evacuations_.RemoveNode(id);
    case NodeAction::kRestart:
    case NodeAction::kRestartGracefully:
      co_return co_await RestartNode(*node, action == NodeAction::kRestartGracefully, is_cancelled);
    case NodeAction::kPowerCut:
      co_return co_await CutPower(*node);
    case NodeAction::kStartMaintenance:
    case NodeAction::kEndMaintenance:
      co_return co_await SetMaintenance(*node, action == NodeAction::kStartMaintenance);
    case NodeAction::kPrepareRestart:
      co_return co_await PrepareExternalRestart(*node, is_cancelled);
    case NodeAction::kCancelRestart:
      co_return co_await restarts_.CancelRestart(*node);
  }
}

Task<Result<>> NodeService::RestartNode(NodeEntry& node, bool is_graceful,
                                        const CancellationCheck& is_cancelled) {
  if (Result<> has_bmc = RequireBmc(node); !has_bmc) co_return has_bmc;
  if (!is_graceful) co_return co_await boots_.RestartNode(node);
  if (node.IsStoppedForMaintenance()) {
    co_return MakeError(ErrorCode::kConflict, "node {} is stopped for maintenance",
                        FormatNodeName(node.id()));
  }
  Result<> status = co_await restarts_.PrepareRestart(node, is_cancelled);
  if (!status || node.power_state() == NodePowerState::kOff) co_return status;
  status = co_await boots_.RestartNode(
      node, [&] { return restarts_.ConfirmRestart(node, is_cancelled); });
  // kConflict: a concurrent request restarts the node. A failed reset may still take effect.
  if (!status && !HasError(status, ErrorCode::kConflict)) {
    status.error().message +=
        fmt::format("; repeat the command, or run `node undrain {}`", FormatNodeName(node.id()));
  }
  co_return status;
}

Task<Result<>> NodeService::PrepareExternalRestart(const NodeEntry& node,
                                                   const CancellationCheck& is_cancelled) {
  Result<> status = co_await restarts_.PrepareRestart(node, is_cancelled);
  if (!status || !boots_.LacksRestartWatts(node)) co_return status;
  status = co_await boots_.WaitForRestartWatts(node);
  // The node can have become necessary during the wait.
  if (status) co_return co_await restarts_.ConfirmRestart(node, is_cancelled);
  std::ignore = co_await restarts_.CancelRestart(node);
  co_return status;
}

Task<Result<>> NodeService::SetMaintenance(const NodeEntry& node, bool is_in_maintenance) {
  if (node.record().is_in_maintenance == is_in_maintenance) co_return {};
  Result<> stored = co_await cluster_.UpdateNodeRecord(node, [=](NodeRecord& record) {
    record.is_in_maintenance = is_in_maintenance;
    // Its disks may have been exchanged, so its homes count only once its next boot verifies them.
    if (!is_in_maintenance && record.power_state == NodePowerState::kOff) {
      record.unplanned_boot_id = record.boot_id + 1;
    }
  });
  if (!stored) co_return stored;
  events_.RecordEvent(is_in_maintenance ? "maintenance_started" : "maintenance_ended",
                      FormatNodeName(node.id()), "by request");
  co_return {};
}

Task<Result<>> NodeService::CutPower(NodeEntry& node) {
  if (Result<> has_bmc = RequireBmc(node); !has_bmc) co_return has_bmc;
  Result<> sent = co_await meter_.ResetServer(node, ResetType::kForceOff);
  if (!sent) co_return sent;
  events_.RecordEvent("node_power_cut", FormatNodeName(node.id()), "injected by request");
  // The fault is detected like any other.
  co_await planner_.WaitUntil([&] { return !node.is_running(); },
                              2 * environment_.config().controller.failure_timeout);
  co_await meter_.ReadNode(node);
  co_return {};
}

}  // namespace spindown
