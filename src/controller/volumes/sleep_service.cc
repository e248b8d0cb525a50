#include "controller/volumes/sleep_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>

#include "controller/volumes/volume_status.h"
#include "controller/volumes/volume_wait.h"

namespace spindown {
namespace {

constexpr Duration kReportTimeout = 500ms;
constexpr Duration kReclaimPollInterval = 100ms;
constexpr Duration kCommandRetention = 24h;
// Model time.
constexpr Duration kReclaimTimeout = 1min;
constexpr Duration kSleepTimeout = 5min;
constexpr Duration kStandbyTimeout = 75s;

// True if a home lacks data that is at least `min_age` old, and every home can receive it.
bool CanFinishReclaim(const ClusterState& cluster, const VolumeReport& report, Duration min_age) {
  const auto is_lagging = [&](const HomeDiskReport& home) {
    return home.pending_bytes > 0 && home.pending_age >= min_age;
  };
  const auto is_reachable = [&](const HomeDiskReport& home) {
    return cluster.IsDiskReachable(home.disk);
  };
  return std::ranges::any_of(report.home_disks, is_lagging) &&
         std::ranges::all_of(report.home_disks, is_reachable);
}

}  // namespace

Task<Result<>> SleepService::Load() {
  const auto commands = co_await store_.List<CommandRecord>();
  if (!commands) co_return ForwardError(commands);
  for (const auto& [command, revision] : *commands) {
    const Duration age = std::max<Duration>(environment_.clock().GetWallTime() - command.time, 0s);
    if (age > kCommandRetention || !cluster_.volumes().contains(command.id)) continue;
    const Duration model_age = FromSeconds(ToSeconds(age) * environment_.config().time_scale);
    ApplyCommand(*cluster_.FindVolume(command.id),
                 {command.should_sleep, environment_.model_clock().GetTime() - model_age});
  }
  co_return {};
}

// A later leader must not obey a sleep command that a read has ended.
void SleepService::ApplyPlan() {
  if (planner_.plan_count() <= uninformed_plan_count_) return;
  for (const VolumeId id : commanded_volumes_.ListVolumes()) {
    const VolumePlan* const plan = planner_.FindVolumePlan(id);
    if (plan == nullptr || plan->power_state == VolumePowerState::kSleeping) continue;
    cluster_.FindVolume(id)->observation.command.reset();
    cluster_.MarkVolumeChanged(id);
    tasks_.Spawn(DeleteCommand(id));
  }
}

bool SleepService::HasSleepCommand(const VolumeEntry& volume) {
  return volume.observation.command && volume.observation.command->should_sleep;
}

void SleepService::ApplyCommand(VolumeEntry& volume, VolumeCommand command) {
  volume.observation.command = command;
  uninformed_plan_count_ = planner_.started_plan_count();
  cluster_.MarkVolumeChanged(volume.id());
  cluster_.changed().Set();
}

Task<Result<>> SleepService::SleepVolume(VolumeId id) {
  const Result<VolumeEntry*> volume = FindVolumeById(cluster_, id);
  if (!volume) co_return ForwardError(volume);
  if ((*volume)->record().volume_class == VolumeClass::kLatency) {
    co_return MakeError(ErrorCode::kConflict, "volume {} has the class latency, which never sleeps",
                        (*volume)->record().name);
  }
  (*volume)->is_preparing_sleep = true;
  co_await ReclaimEarlierWrites(id);
  const Result<> set = co_await SetCommand(id, true);
  if (VolumeEntry* const entry = cluster_.FindVolume(id)) entry->is_preparing_sleep = false;
  if (!set) co_return set;
  Result<> slept =
      co_await WaitForVolume(view_, planner_, id, "go to sleep",
                             environment_.ToClockDuration(kSleepTimeout) + kVolumeWaitSlack,
                             [&](const VolumeEntry& entry) {
                               return IsVolumeSleeping(view_, entry) || !entry.observation.command;
                             });
  if (!slept) co_return slept;
  // The response to this heartbeat tells the manager to stop reclaiming to the homes.
  co_await CollectManagerReport(*cluster_.FindVolume(id));
  // The I/O of other volumes can keep a disk spinning, so a timeout is no failure.
  std::ignore = co_await WaitForVolume(
      view_, planner_, id, "stop its disks", environment_.ToClockDuration(kStandbyTimeout) + 2s,
      [&](const VolumeEntry& entry) {
        return UsesOnlyPlannedLogs(entry) && AreIdleDisksInStandby(entry);
      });
  co_return {};
}

Task<Result<>> SleepService::WakeVolume(VolumeId id) {
  if (Result<> set = co_await SetCommand(id, false); !set) co_return set;
  Result<> woken =
      co_await WaitForVolume(view_, planner_, id, "wake", GetWakeTimeout(environment_),
                             [&](const VolumeEntry& entry) { return IsVolumeAwake(view_, entry); });
  if (woken) co_await ReclaimEarlierWrites(id);
  co_return woken;
}

// A wake command, which is not stored, makes the policy reclaim the earlier writes at once. This
// boots no server and does not wake a sleeping volume.
Task<> SleepService::ReclaimEarlierWrites(VolumeId id) {
  const Clock& model_clock = environment_.model_clock();
  const TimePoint start_time = model_clock.GetTime();
  for (Duration elapsed{}; elapsed < kReclaimTimeout;
       elapsed = model_clock.GetTime() - start_time) {
    VolumeEntry* volume = cluster_.FindVolume(id);
    if (volume == nullptr || !cluster_.IsServing(*volume) || IsVolumeSleeping(view_, *volume)) {
      co_return;
    }
    co_await CollectManagerReport(*volume);
    volume = cluster_.FindVolume(id);
    if (volume == nullptr || !CanFinishReclaim(cluster_, volume->observation.report, elapsed)) {
      co_return;
    }
    ApplyCommand(*volume, {.should_sleep = false, .time = start_time});
    co_await environment_.clock().SleepFor(kReclaimPollInterval);
  }
}

Task<> SleepService::CollectManagerReport(const VolumeEntry& volume) {
  if (const NodeEntry* const manager = cluster_.FindNode(volume.epoch.manager)) {
    co_await heartbeats_.CollectReport(*manager, environment_.GetTime() + kReportTimeout);
  }
}

Task<Result<>> SleepService::SetCommand(VolumeId id, bool should_sleep) {
  const VolumeLocks::Guard guard = co_await cluster_.locks().LockVolume(id);
  const Result<VolumeEntry*> volume = FindVolumeById(cluster_, id);
  if (!volume) co_return ForwardError(volume);
  const CommandRecord record{id, should_sleep, environment_.clock().GetWallTime()};
  const Result<Revision> saved = co_await store_.Write({.puts = {MakePut(id, record)}});
  if (!saved) co_return ForwardError(saved);
  ApplyCommand(**volume, {should_sleep, environment_.model_clock().GetTime()});
  co_return {};
}

Task<> SleepService::DeleteCommand(VolumeId id) {
  const VolumeLocks::Guard guard = co_await cluster_.locks().LockVolume(id);
  const auto deleted = co_await store_.Write({.deletes = {MakeKey<CommandRecord>(id)}});
  if (!deleted) {
    spdlog::warn("cannot delete the command of volume {}: {}", id, deleted.error().message);
  }
}

// Until then, a write can still go to the log of a home disk.
bool SleepService::UsesOnlyPlannedLogs(const VolumeEntry& volume) const {
  const std::vector<LogPair>& pairs = planner_.GetLogPairs(volume.id());
  return std::ranges::all_of(volume.observation.state.streams, [&](const StreamRecord& stream) {
    return stream.end_index ||
           std::ranges::any_of(pairs, [&](const LogPair& pair) { return stream.IsOnPair(pair); });
  });
}

bool SleepService::AreIdleDisksInStandby(const VolumeEntry& volume) const {
  return std::ranges::all_of(GetVolumeStatus(view_, volume).home_disks, [&](DiskId disk) {
    // An earlier directive that is still in flight can spin the disk up.
    const NodeEntry& node = cluster_.nodes().at(disk.node);
    if (node.is_running() && node.unacknowledged_version) return false;
    return cluster_.GetDiskState(disk) == DiskState::kStandby || !cluster_.IsDiskReachable(disk) ||
           planner_.ShouldSpin(disk);
  });
}

}  // namespace spindown
