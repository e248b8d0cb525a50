#include "controller/membership/heartbeat_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace spindown {
namespace {

bool IsUrgentChange(const VolumeReport& previous, const VolumeReport& report) {
  const auto is_awaited = [](const HomeDiskReport& disk) { return disk.waiting_request_count > 0; };
  return report.phase != previous.phase || report.record_revision != previous.record_revision ||
         report.needed_nodes != previous.needed_nodes ||
         !std::ranges::equal(report.home_disks, previous.home_disks, {}, is_awaited, is_awaited);
}

// Earlier reports may lack a stream on a log that the current boot of `record` found reset.
void RenewReportsAfterLogReset(LeaderContext& context, const NodeRecord& record) {
  if (std::ranges::count(record.log_reset_boot_ids, record.boot_id) == 0) return;
  context.cluster.RecordLogReset();
  for (const auto& [id, node] : context.cluster.nodes()) {
    if (node.is_running() && node.manager_count > 0) RequestHeartbeat(context, node);
  }
}

}  // namespace

void HeartbeatService::HandleHeartbeat(HeartbeatRequest request, Reply<HeartbeatResponse> reply) {
  NodeEntry* const node = context_.cluster.FindNode(request.node);
  if (node != nullptr && request.boot_id <= node->record().boot_id) {
    reply.Send(AcceptHeartbeat(*node, request));
  } else if (registering_nodes_.insert(request.node).second) {
    tasks_.Spawn(RegisterBoot(std::move(request), std::move(reply)));
  } else {
    reply.Send(MakeError(ErrorCode::kUnavailable, "the record of node {} is being read",
                         FormatNodeName(request.node)));
  }
}

Task<> HeartbeatService::CollectReports(TimePoint deadline) {
  const TimePoint start_time = context_.GetTime();
  for (const auto& [id, node] : context_.cluster.nodes()) {
    if (node.is_running()) RequestHeartbeat(context_, node);
  }
  for (const auto& [id, node] : context_.cluster.nodes()) {
    if (!co_await WaitForReport(node, start_time, deadline)) co_return;
  }
}

Task<> HeartbeatService::CollectReport(const NodeEntry& node, TimePoint deadline) {
  RequestHeartbeat(context_, node);
  co_await WaitForReport(node, context_.GetTime(), deadline);
}

Task<bool> HeartbeatService::WaitForReport(const NodeEntry& node, TimePoint start_time,
                                           TimePoint deadline) {
  while (node.is_running() && node.report_time <= start_time) {
    if (!co_await context_.runtime.clock.WaitUntil(reported_, deadline)) co_return false;
  }
  co_return true;
}

Task<> HeartbeatService::RegisterBoot(HeartbeatRequest request, Reply<HeartbeatResponse> reply) {
  const NodeEntry* const known = context_.cluster.FindNode(request.node);
  const Result<> refreshed = co_await context_.cluster.RefreshNode(request.node);
  registering_nodes_.erase(request.node);
  if (!refreshed) {
    reply.Send(ForwardError(refreshed));
    co_return;
  }
  if (known == nullptr || known->is_running()) {
    context_.events.RecordEvent(known == nullptr ? "node_added" : "node_restarted",
                                FormatNodeName(request.node),
                                fmt::format("registered with boot ID {}", request.boot_id));
  }
  reply.Send(AcceptHeartbeat(*context_.cluster.FindNode(request.node), request));
}

Result<HeartbeatResponse> HeartbeatService::AcceptHeartbeat(NodeEntry& node,
                                                            HeartbeatRequest& request) {
  const NodeRecord& record = node.record();
  // A removed node exits when it receives its own view.
  if (record.is_removed) return publisher_.BuildResponse(node, request);
  // So does a process that was paused or cut off while another one took its node ID.
  if (request.boot_id < record.boot_id) {
    return HeartbeatResponse{.version = request.known_version,
                             .changed_nodes = {{.id = record.id, .boot_id = record.boot_id}}};
  }
  if (request.boot_id != record.boot_id || record.power_state == NodePowerState::kOff ||
      (node.pending_boot && request.boot_id <= node.pending_boot->ignored_boot_id)) {
    return MakeError(ErrorCode::kWrongBoot, "boot {} of node {} has ended", request.boot_id,
                     FormatNodeName(record.id));
  }
  const bool is_first = std::exchange(node.heartbeat_boot_id, request.boot_id) != request.boot_id;
  node.heartbeat_time = context_.GetTime();
  node.process_id = request.process_id;
  if (!node.is_running()) {
    if (node.power_state() == NodePowerState::kFailed ||
        (node.pending_boot && node.pending_boot->ignored_boot_id != 0)) {
      node.rejoin_time = node.heartbeat_time;
    }
    node.pending_boot.reset();
    context_.cluster.SetNodeState(node, record.power_state,
                                  is_first ? "booted" : "heartbeats resumed");
  }
  if (is_first) RenewReportsAfterLogReset(context_, record);
  if (node.unacknowledged_version && request.known_version >= node.unacknowledged_version) {
    node.unacknowledged_version.reset();
    if (context_.planner.has_waiters()) context_.cluster.changed().Set();
  }
  if (request.report) {
    if (!std::exchange(node.report_time, node.heartbeat_time)) context_.cluster.changed().Set();
    ApplyDiskReports(node, std::move(request.report->disks));
    for (VolumeReport& report : request.report->volumes) ApplyVolumeReport(std::move(report));
    reported_.NotifyAll();
  } else if (!node.report_time) {
    RequestHeartbeat(context_, node);
  }
  return publisher_.BuildResponse(node, request);
}

void HeartbeatService::ApplyDiskReports(NodeEntry& node, std::vector<DiskReport> disks) {
  disks.resize(node.observation.disks.size(), {.state = DiskState::kFailed});
  bool has_changed = false;
  for (size_t index = 0; index < disks.size(); ++index) {
    if (!disks[index].verified_time) {
      disks[index].verified_time = node.observation.disks[index].verified_time;
    }
    const DiskState previous = node.observation.disks[index].state;
    const DiskState state = disks[index].state;
    if (state == previous || (IsSpinning(state) && IsSpinning(previous))) continue;
    has_changed = true;
    if (state != DiskState::kFailed) continue;
    context_.events.RecordEvent("disk_failed", FormatNodeName(node.id()),
                                fmt::format("the node reports that disk {} has failed", index));
  }
  node.observation.disks = std::move(disks);
  if (!has_changed) return;
  publisher_.PublishDiskStates(node);
  context_.cluster.changed().Set();
}

void HeartbeatService::ApplyVolumeReport(VolumeReport report) {
  VolumeEntry* const volume = context_.cluster.FindVolume(report.volume);
  if (volume == nullptr || report.epoch != volume->epoch.epoch) return;
  std::erase_if(report.needed_nodes,
                [&](NodeId id) { return !context_.cluster.nodes().contains(id); });
  if (IsUrgentChange(volume->observation.report, report)) context_.cluster.changed().Set();
  AddCounters(volume->previous_report, report);
  const bool is_layout_stale = report.layout_revision > volume->state_revision;
  volume->observation.report = std::move(report);
  if (is_layout_stale && refreshing_volumes_.insert(volume->id()).second) {
    tasks_.Spawn(RefreshLayout(volume->id()));
  }
}

Task<> HeartbeatService::RefreshLayout(VolumeId id) {
  for (const VolumeEntry* volume = context_.cluster.FindVolume(id);
       volume != nullptr && volume->observation.report.layout_revision > volume->state_revision;
       volume = context_.cluster.FindVolume(id)) {
    const Semaphore::Permit permit = co_await layout_reads_.Acquire();
    if (const Result<> refreshed = co_await context_.cluster.RefreshVolumeState(id); !refreshed) {
      spdlog::warn("cannot read the state of volume {}: {}", id, refreshed.error().message);
      break;
    }
  }
  refreshing_volumes_.erase(id);
}

}  // namespace spindown
