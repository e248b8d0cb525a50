#include "controller/membership/restart_preparer.h"

#include <algorithm>

#include "controller/volumes/volume_status.h"
#include "metadata/copy_rule.h"
#include "metadata/failure_domain.h"

namespace spindown {
namespace {

// Of the wait for full redundancy, and of the wait after the mark.
constexpr Duration kStepTimeout = 10min;
constexpr Duration kSupervisionInterval = 5s;

bool IsOff(const NodeEntry& node) { return node.power_state() == NodePowerState::kOff; }

std::unexpected<Error> MakeCancellationError() {
  return MakeError(ErrorCode::kConflict, "the client has closed its connection");
}

// A volume without a report is recovering.
Result<> CheckRedundancy(const LeaderView& view) {
  for (const auto& [id, volume] : view.cluster.volumes()) {
    const VolumeStatus status = GetVolumeStatus(view, volume);
    if (status.condition == VolumeCondition::kRecovering ||
        status.redundancy < volume.record().replica_count) {
      return MakeError(ErrorCode::kTimeout, "volume {} is still degraded", volume.record().name);
    }
  }
  return {};
}

bool CanHostLogs(const ClusterState& cluster, const NodeEntry& node) {
  const NodeRecord& record = node.record();
  if (node.IsAbsent()) return false;
  for (uint32_t index = 0; index < record.disk_count; ++index) {
    if (!IsLeaving(record, index) &&
        cluster.GetDiskState({node.id(), index}) != DiskState::kFailed) {
      return true;
    }
  }
  return false;
}

Result<> CheckLogsCanMove(const ClusterState& cluster, NodeId restarting_node) {
  const FailureDomainMap& domains = cluster.domains();
  std::vector<NodeId> log_hosts;
  for (const auto& [id, node] : cluster.nodes()) {
    if (id != restarting_node && CanHostLogs(cluster, node)) log_hosts.push_back(id);
  }
  if (domains.SpansTwoDomains(log_hosts) || cluster.volumes().empty()) return {};
  return MakeError(
      ErrorCode::kNoSpace,
      "its log records need 2 other working nodes{}; `node restart` does not move them",
      domains.has_racks() ? " in separate racks" : "");
}

const NodeEntry* FindMarkedNode(const ClusterState& cluster) {
  const auto entry = std::ranges::find_if(
      cluster.nodes(), [](const auto& node) { return IsRestartPending(node.second.record()); });
  return entry == cluster.nodes().end() ? nullptr : &entry->second;
}

bool NeedsPoweredHome(const LeaderView& view, const VolumeEntry& volume) {
  const VolumePlan* const plan = view.planner.FindVolumePlan(volume.id());
  return plan == nullptr || plan->power_state != VolumePowerState::kSleeping ||
         (!view.limits.cap() && volume.record().volume_class != VolumeClass::kArchive);
}

bool HoldsLastRunningHome(const ClusterState& cluster, const VolumeEntry& volume,
                          const RunState& run, NodeId node) {
  const auto is_local = [&](const HomeRecord& home) { return home.disk.node == node; };
  return std::ranges::any_of(run.homes, is_local) &&
         std::ranges::none_of(run.homes, [&](const HomeRecord& home) {
           const NodeEntry& partner = cluster.nodes().at(home.disk.node);
           return !is_local(home) && IsVerifiedCopy(cluster, volume, home) &&
                  partner.power_state() == NodePowerState::kOn && !IsStopExpected(partner.record());
         });
}

Result<> CheckUnneeded(const LeaderView& view, const NodeEntry& node) {
  if (node.IsStoppedForMaintenance()) {
    return MakeError(ErrorCode::kTimeout, "it is stopped for maintenance");
  }
  Result<> status = CheckNoDuties(view, node);
  return status ? CheckRedundancy(view) : status;
}

Task<Result<>> RemoveMark(ClusterState& cluster, const NodeEntry& node) {
  if (!IsRestartPending(node.record())) co_return {};
  co_return co_await cluster.UpdateNodeRecord(
      node, [](NodeRecord& record) { record.restart_boot_id = 0; });
}

}  // namespace

Result<> CheckNoDuties(const LeaderView& view, const NodeEntry& node) {
  const uint32_t stream_count = node.SumOccupancy().stream_count;
  if (stream_count > 0 || node.manager_count > 0) {
    return MakeError(ErrorCode::kTimeout, "it still has {} log streams and {} managers",
                     stream_count, node.manager_count);
  }
  for (const VolumeId id : node.home_volumes) {
    const VolumeEntry& volume = view.cluster.volumes().at(id);
    for (const RunState& run : volume.observation.state.runs) {
      const bool has_bootable_home = std::ranges::any_of(run.homes, [&](const HomeRecord& home) {
        const NodeEntry& host = view.cluster.nodes().at(home.disk.node);
        return IsIntact(view.cluster, home) && !host.IsAbsent() && !host.record().is_in_maintenance;
      });
      if (has_bootable_home && !NeedsPoweredHome(view, volume)) continue;
      if (!HoldsLastRunningHome(view.cluster, volume, run, node.id())) continue;
      return MakeError(ErrorCode::kTimeout, "it still holds the last powered home of volume {}",
                       volume.record().name);
    }
  }
  return {};
}

Task<> RestartPreparer::SuperviseMark() {
  while (true) {
    co_await environment_.clock().SleepFor(kSupervisionInterval);
    const NodeEntry* const node = FindMarkedNode(cluster_);
    if (node == nullptr || CheckLogsCanMove(cluster_, node->id())) continue;
    std::ignore = co_await CancelRestart(*node);
  }
}

Task<Result<>> RestartPreparer::PrepareRestart(const NodeEntry& node,
                                               const CancellationCheck& is_cancelled) {
  Result<> status = CheckRedundancy(view_);
  co_await planner_.WaitUntil(
      [&] { return IsOff(node) || is_cancelled() || (status = CheckRedundancy(view_)); },
      kStepTimeout);
  if (IsOff(node)) co_return {};
  if (is_cancelled()) status = MakeCancellationError();
  if (status) status = co_await AddMark(node);
  co_return co_await (status ? ConfirmRestart(node, is_cancelled)
                             : FailRestart(node, status.error()));
}

Task<Result<>> RestartPreparer::ConfirmRestart(const NodeEntry& node,
                                               const CancellationCheck& is_cancelled) {
  const Result<> status =
      co_await WaitUntilUnneeded(node, environment_.GetTime() + kStepTimeout, is_cancelled);
  if (status) co_return {};
  co_return co_await FailRestart(node, status.error());
}

Task<Result<>> RestartPreparer::FailRestart(const NodeEntry& node, Error error) {
  if (error.code == ErrorCode::kTimeout) std::ignore = co_await CancelRestart(node);
  co_return MakeError(error.code, "cannot restart node {}: {}", FormatNodeName(node.id()),
                      error.message);
}

Task<Result<>> RestartPreparer::CancelRestart(const NodeEntry& node) {
  const Semaphore::Permit permit = co_await mark_mutex_.Acquire();
  co_return co_await RemoveMark(cluster_, node);
}

Task<Result<>> RestartPreparer::AddMark(const NodeEntry& node) {
  const Semaphore::Permit permit = co_await mark_mutex_.Acquire();
  if (IsRestartPending(node.record())) co_return {};
  if (const NodeEntry* const other = FindMarkedNode(cluster_)) {
    co_return MakeError(ErrorCode::kConflict,
                        "the restart of {0} is pending; `node undrain {0}` cancels it",
                        FormatNodeName(other->id()));
  }
  if (Result<> possible = CheckLogsCanMove(cluster_, node.id()); !possible) {
    co_return possible;
  }
  co_return co_await cluster_.UpdateNodeRecord(
      node, [](NodeRecord& record) { record.restart_boot_id = record.boot_id; });
}

Task<Result<>> RestartPreparer::WaitUntilUnneeded(const NodeEntry& node, TimePoint deadline,
                                                  const CancellationCheck& is_cancelled) {
  const auto has_ended = [&] { return !IsRestartPending(node.record()); };
  while (true) {
    const bool is_in_time = co_await planner_.WaitUntil(
        [&] { return has_ended() || is_cancelled() || CheckUnneeded(view_, node); },
        deadline - environment_.GetTime());
    const Semaphore::Permit permit = co_await mark_mutex_.Acquire();
    if (is_cancelled()) {
      // Under this permit, so that the mark of a repeated request stays.
      std::ignore = co_await RemoveMark(cluster_, node);
      co_return MakeCancellationError();
    }
    // The cache can lack a stream that opened before the mark.
    Result<> status = co_await cluster_.RefreshVolumeStates();
    if (!status || IsOff(node)) co_return status;
    if (has_ended()) {
      co_return MakeError(ErrorCode::kConflict,
                          "it has booted or was undrained meanwhile, or another node has failed");
    }
    status = CheckUnneeded(view_, node);
    if (status || !is_in_time) co_return status;
  }
}

}  // namespace spindown
