#include "controller/membership/node_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "controller/volumes/volume_status.h"

namespace spindown {
namespace {

constexpr Duration kEvacuationTimeout = 10min;

Result<> RequireBmc(const NodeEntry& node) {
  if (!node.record().bmc_url.empty()) return {};
  return MakeError(ErrorCode::kConflict, "node {} has no BMC address", FormatNodeName(node.id()));
}

}  // namespace

Task<Result<>> NodeService::ApplyAction(NodeId id, NodeAction action) {
  const Result<NodeEntry*> node = GetNode(id);
  if (!node) co_return ForwardError(node);
  switch (action) {
    case NodeAction::kDrain:
    case NodeAction::kUndrain:
      co_return co_await SetEvacuating(**node, action == NodeAction::kDrain);
    case NodeAction::kRemove:
      co_return co_await RemoveNode(**node);
    case NodeAction::kRestart:
      co_return co_await RestartNode(**node);
    case NodeAction::kPowerCut:
      co_return co_await CutPower(**node);
  }
}

Task<Result<>> NodeService::SetDiskRetired(DiskId disk, bool is_retired) {
  const Result<NodeEntry*> node = GetNode(disk.node);
  if (!node) co_return ForwardError(node);
  if (disk.index >= (*node)->record().disk_count) {
    co_return MakeError(ErrorCode::kNotFound, "node {} has no disk {}", FormatNodeName(disk.node),
                        disk.index);
  }
  if ((*node)->IsDiskRetired(disk.index) == is_retired) co_return {};
  context_.events.RecordEvent(is_retired ? "disk_retired" : "disk_replaced",
                              FormatNodeName(disk.node),
                              fmt::format("disk {}, by request", disk.index));
  co_return co_await context_.cluster.UpdateNodeRecord(**node, [&](NodeRecord& record) {
    std::erase(record.retired_disks, disk.index);
    if (is_retired) record.retired_disks.push_back(disk.index);
  });
}

Result<NodeEntry*> NodeService::GetNode(NodeId id) const {
  NodeEntry* const node = context_.cluster.FindNode(id);
  if (node != nullptr && !node->record().is_removed) return node;
  return MakeError(ErrorCode::kNotFound, "node {} does not exist", FormatNodeName(id));
}

Result<> NodeService::CheckEvacuation(const NodeEntry& node) const {
  const uint32_t remaining_count =
      std::ranges::count_if(context_.cluster.nodes(), [&](const auto& entry) {
        const NodeRecord& record = entry.second.record();
        return record.id != node.id() && !record.is_removed && !record.is_evacuating;
      });
  for (const auto& [id, volume] : context_.cluster.volumes()) {
    if (volume.record().replica_count <= remaining_count) continue;
    return MakeError(ErrorCode::kNoSpace,
                     "draining node {} would leave {} nodes for the {} replicas of volume {}",
                     FormatNodeName(node.id()), remaining_count, volume.record().replica_count,
                     volume.record().name);
  }
  return {};
}

bool NodeService::IsRemovable(const NodeEntry& node) const {
  if (node.power_state() == NodePowerState::kFailed) return true;
  const DiskOccupancy occupancy = node.SumOccupancy();
  if (occupancy.stream_count > 0) return false;
  if (!node.is_running()) return !HoldsOnlyCopy(context_.cluster, node.id());
  return occupancy.home_count == 0 && occupancy.placed_bytes == 0 && node.manager_count == 0;
}

Task<Result<>> NodeService::SetEvacuating(NodeEntry& node, bool is_evacuating) {
  if (node.record().is_evacuating == is_evacuating) co_return {};
  if (Result<> possible = CheckEvacuation(node); is_evacuating && !possible) co_return possible;
  context_.events.RecordEvent(is_evacuating ? "evacuation_started" : "evacuation_cancelled",
                              FormatNodeName(node.id()), "by request");
  co_return co_await context_.cluster.UpdateNodeRecord(
      node, [&](NodeRecord& record) { record.is_evacuating = is_evacuating; });
}

Task<Result<>> NodeService::RemoveNode(NodeEntry& node) {
  if (!IsRemovable(node)) {
    if (Result<> started = co_await SetEvacuating(node, true); !started) co_return started;
    if (!co_await context_.planner.WaitUntil([&] { return IsRemovable(node); },
                                             kEvacuationTimeout)) {
      const DiskOccupancy occupancy = node.SumOccupancy();
      co_return MakeError(ErrorCode::kTimeout,
                          "node {} still holds {} homes and {} log streams; its drain continues, "
                          "so repeat the removal later",
                          FormatNodeName(node.id()), occupancy.home_count, occupancy.stream_count);
    }
  }
  Result<> removed = co_await context_.cluster.UpdateNodeRecord(node, [](NodeRecord& record) {
    record.is_removed = true;
    record.power_state = NodePowerState::kOff;
  });
  if (!removed || !RequireBmc(node)) co_return removed;
  const Result<> stopped = co_await meter_.ResetServer(node, ResetType::kGracefulShutdown);
  if (!stopped) spdlog::warn("cannot shut down a removed node: {}", stopped.error().message);
  co_return {};
}

Task<Result<>> NodeService::RestartNode(NodeEntry& node) {
  if (Result<> has_bmc = RequireBmc(node); !has_bmc) co_return has_bmc;
  co_return co_await boots_.RestartNode(node);
}

Task<Result<>> NodeService::CutPower(NodeEntry& node) {
  if (Result<> has_bmc = RequireBmc(node); !has_bmc) co_return has_bmc;
  Result<> sent = co_await meter_.ResetServer(node, ResetType::kForceOff);
  if (!sent) co_return sent;
  context_.events.RecordEvent("node_power_cut", FormatNodeName(node.id()), "injected by request");
  // The fault is detected like any other.
  co_await context_.planner.WaitUntil([&] { return !node.is_running(); },
                                      2 * context_.config.controller.failure_timeout);
  co_await meter_.ReadNode(node);
  co_return {};
}

}  // namespace spindown
