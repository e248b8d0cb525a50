#include "controller/volumes/snapshot_scheduler.h"

#include <algorithm>

#include "controller/volumes/snapshot_checks.h"
#include "controller/volumes/snapshot_schedule.h"
#include "controller/volumes/volume_cut.h"
#include "rpc/snapshot_messages.h"

namespace spindown {
namespace {

// At most 200 jobs start in a second, of which a late event loop starts kMaxStartLag at once.
constexpr Duration kStartInterval = 5ms;
constexpr Duration kMaxStartLag = 100ms;
constexpr Duration kCallTimeout = 2s;
// These three are model time.
constexpr Duration kMinRetryDelay = 5s;
constexpr Duration kMaxRetryDelay = 5min;
constexpr Duration kDeletionRetryDelay = 1min;
// A failover explains fewer attempts without an answer.
constexpr uint32_t kReportedAttemptCount = 4;

}  // namespace

Task<Result<>> SnapshotScheduler::Load() {
  auto stored = co_await store_.Get<SnapshotScheduleRecord>(std::string());
  if (HasError(stored, ErrorCode::kNotFound)) co_return {};
  if (!stored) co_return ForwardError(stored);
  stored_ = *std::move(stored);
  co_return {};
}

Task<Result<>> SnapshotScheduler::SetSchedule(SnapshotSchedule schedule) {
  if (Result<> valid = ValidateSchedule(schedule); !valid) co_return valid;
  const Semaphore::Permit permit = co_await record_mutex_.Acquire();
  SnapshotScheduleRecord record = stored_.record;
  auto entry =
      std::ranges::lower_bound(record.schedules, schedule.name, {}, &SnapshotSchedule::name);
  if (entry == record.schedules.end() || entry->name != schedule.name) {
    entry = record.schedules.emplace(entry);
  }
  if (record.schedules.size() > SnapshotScheduleRecord::kMaxScheduleCount) {
    co_return MakeError(ErrorCode::kLimitExceeded, "the cluster has the maximum of {} schedules",
                        SnapshotScheduleRecord::kMaxScheduleCount);
  }
  schedule.change_time = entry->change_time;
  if (*entry == schedule) co_return {};
  schedule.change_time = GetWallTime();
  *entry = schedule;
  if (Result<> stored = co_await StoreSchedules(std::move(record)); !stored) co_return stored;
  events_.RecordEvent("snapshot_schedule_set", kClusterSubject,
                      fmt::format("{} has an interval of {} s, and keeps {} snapshots",
                                  schedule.name, schedule.interval / 1s, schedule.keep_count));
  co_return {};
}

Task<Result<>> SnapshotScheduler::DeleteSchedule(std::string name) {
  const Semaphore::Permit permit = co_await record_mutex_.Acquire();
  SnapshotScheduleRecord record = stored_.record;
  if (std::erase_if(record.schedules, [&](const auto& entry) { return entry.name == name; }) == 0) {
    co_return MakeError(ErrorCode::kNotFound, "schedule {:?} does not exist", name);
  }
  if (Result<> stored = co_await StoreSchedules(std::move(record)); !stored) co_return stored;
  events_.RecordEvent("snapshot_schedule_deleted", kClusterSubject, name);
  co_return {};
}

// An empty record stays, so that it supersedes the earlier ones in a restore.
Task<Result<>> SnapshotScheduler::StoreSchedules(SnapshotScheduleRecord record) {
  const Result<Revision> revision = co_await store_.Write({.puts = {MakePut("", record)}});
  if (!revision) co_return ForwardError(revision);
  stored_ = {std::move(record), *revision};
  ResetTimers();
  cluster_.changed().Set();
  co_return {};
}

void SnapshotScheduler::ResetTimers() {
  for (auto& [id, timer] : timers_) {
    timer.creation_retry_time = timer.deletion_retry_time = WallTime::min();
  }
  for (const auto& [id, volume] : cluster_.volumes()) changed_volumes_.insert(id);
}

void SnapshotScheduler::ApplyPlan() {
  if (schedules().empty() && timers_.empty()) return changed_volumes_.clear();
  const WallTime now = GetWallTime();
  // The clock was set back.
  if (now + kMinRetryDelay < std::exchange(last_plan_time_, now)) ResetTimers();
  if (dispatcher_.empty()) dispatcher_.Spawn(DispatchJobs());
}

Duration SnapshotScheduler::GetDelay() const {
  return HasDueVolume() ? GetWallTime() - queue_.begin()->first : Duration();
}

bool SnapshotScheduler::HasDueVolume() const {
  return !queue_.empty() && queue_.begin()->first <= GetWallTime();
}

void SnapshotScheduler::UpdateTimer(VolumeId id) {
  VolumeTimer& timer = timers_[id];
  if (timer.has_job) return;  // Its end is a change.
  const WallTime now = GetWallTime();
  WallTime creation_time = WallTime::max();
  WallTime deletion_time = WallTime::max();
  if (const VolumeEntry* const volume = cluster_.FindVolume(id)) {
    for (const SnapshotSchedule& schedule : schedules()) {
      if (!IsVolumeSelected(schedule, volume->record())) continue;
      creation_time = std::min(
          creation_time, GetDueTime(schedule, volume->record(), now).value_or(WallTime::max()));
      if (!ListExpiredSnapshots(schedule, *volume).empty()) {
        deletion_time = std::min(now, timer.due_time);
      }
    }
  }
  if (creation_time > now) {
    timer.failed_attempt_count = 0;
    failures_.erase(id);
  }
  queue_.erase({timer.due_time, id});
  timer.due_time = std::min(std::max(creation_time, timer.creation_retry_time),
                            std::max(deletion_time, timer.deletion_retry_time));
  if (timer.due_time == WallTime::max()) {
    timers_.erase(id);
  } else {
    queue_.emplace(timer.due_time, id);
  }
}

Task<> SnapshotScheduler::DispatchJobs() {
  Clock& clock = environment_.clock();
  for (TimeSlicer slicer(clock);;) {
    Semaphore::Permit permit = co_await job_slots_.Acquire();
    while (!changed_volumes_.empty()) {
      UpdateTimer(changed_volumes_.extract(changed_volumes_.begin()).value());
      if (slicer.ShouldYield()) co_await slicer.Yield();
    }
    if (!HasDueVolume() || limits_.is_shutting_down()) co_return;
    const VolumeId id = queue_.extract(queue_.begin()).value().second;
    VolumeTimer& timer = timers_.at(id);
    timer.due_time = WallTime::max();
    timer.has_job = true;
    jobs_.Spawn(RunJob(id, std::move(permit)));
    next_start_time_ = std::max(next_start_time_, clock.GetTime() - kMaxStartLag) + kStartInterval;
    co_await clock.SleepUntil(next_start_time_);
  }
}

Task<> SnapshotScheduler::RunJob(VolumeId id, [[maybe_unused]] Semaphore::Permit permit) {
  VolumeTimer& timer = timers_.at(id);
  if (GetWallTime() >= timer.creation_retry_time) co_await CreateDueSnapshots(id);
  const VolumeEntry* const volume = cluster_.FindVolume(id);
  if (volume != nullptr && !ListExpired(*volume).empty()) {
    timer.deletion_retry_time = GetWallTime() + environment_.ToClockDuration(kDeletionRetryDelay);
    co_await DeleteExpiredSnapshots(id);
  }
  timer.has_job = false;
  changed_volumes_.insert(id);
}

Task<> SnapshotScheduler::CreateDueSnapshots(VolumeId id) {
  // NOLINTNEXTLINE(modernize-loop-convert): the list can change at each suspension.
  for (size_t index = 0; index < schedules().size(); ++index) {
    const SnapshotSchedule schedule = schedules()[index];
    const VolumeEntry* const volume = cluster_.FindVolume(id);
    if (volume == nullptr) co_return;
    const WallTime now = GetWallTime();
    if (!IsVolumeSelected(schedule, volume->record()) ||
        GetDueTime(schedule, volume->record(), now).value_or(WallTime::max()) > now) {
      continue;
    }
    const Result<> created = co_await CreateSnapshot(volume->record(), schedule);
    if (!created) RecordFailure(id, schedule.name, created.error());
  }
}

// Only the job of a volume changes its positions, so they need no lock.
Task<Result<>> SnapshotScheduler::CreateSnapshot(const VolumeRecord& volume,
                                                 const SnapshotSchedule& schedule) {
  const WallTime slot_time = GetLastSlot(schedule, volume.id, GetWallTime());
  ScheduledCut cut{volume.id, schedule.name, volume.schedule_positions,
                   /*is_retry=*/timers_.at(volume.id).failed_attempt_count > 0};
  std::erase_if(cut.positions, [&](const SchedulePosition& position) {
    return position.schedule_name == schedule.name ||
           std::ranges::count(schedules(), position.schedule_name, &SnapshotSchedule::name) == 0;
  });
  cut.positions.push_back({schedule.name, slot_time});
  return snapshots_.CreateScheduledSnapshot({volume.name, MakeScheduledName(schedule, slot_time)},
                                            std::move(cut));
}

void SnapshotScheduler::RecordFailure(VolumeId id, const std::string& schedule_name,
                                      const Error& error) {
  VolumeTimer& timer = timers_.at(id);
  const uint32_t exponent = std::min(timer.failed_attempt_count++, 8U);
  const Duration delay = std::min<Duration>(kMinRetryDelay * (1U << exponent), kMaxRetryDelay);
  timer.creation_retry_time = GetWallTime() + environment_.ToClockDuration(delay);
  const bool is_transient = error.code == ErrorCode::kUnavailable ||
                            error.code == ErrorCode::kTimeout || error.code == ErrorCode::kNotFound;
  const VolumeEntry* const volume = cluster_.FindVolume(id);
  if (volume == nullptr || (is_transient && timer.failed_attempt_count < kReportedAttemptCount)) {
    return;
  }
  const std::string& name = volume->record().name;
  if (failures_.insert_or_assign(id, Failure{name, schedule_name, error.message}).second) {
    events_.RecordEvent("scheduled_snapshot_failed", name,
                        fmt::format("schedule {}: {}", schedule_name, error.message));
  }
}

std::vector<Snapshot> SnapshotScheduler::ListExpired(const VolumeEntry& volume) const {
  std::vector<Snapshot> expired;
  for (const SnapshotSchedule& schedule : schedules()) {
    if (!IsVolumeSelected(schedule, volume.record())) continue;
    std::ranges::move(ListExpiredSnapshots(schedule, volume), std::back_inserter(expired));
  }
  return expired;
}

// Keeps the snapshots that are in use, and all while that is unknown.
Task<> SnapshotScheduler::DeleteExpiredSnapshots(VolumeId id) {
  const VolumeLocks::Guard guard = co_await cluster_.locks().LockVolume(id);
  const VolumeEntry* const volume = cluster_.FindVolume(id);
  // Deleting a lost snapshot during a revert would accept the partly reverted contents.
  if (volume == nullptr || volume->record().revert_intent || !cluster_.IsServing(*volume)) {
    co_return;
  }
  const auto holds =
      co_await CallManager(environment_, *volume, ListSnapshotHoldsRequest{}, kCallTimeout);
  if (!holds) co_return;
  VolumeRecord record = volume->record();
  const std::vector<Snapshot> expired = ListExpired(*volume);
  const size_t deleted_count = std::erase_if(record.snapshots, [&](const Snapshot& snapshot) {
    return std::ranges::count(expired, snapshot) > 0 &&
           std::ranges::count(holds->snapshot_names, snapshot.name) == 0 &&
           CheckSnapshotUnused(cluster_, {*volume, snapshot});
  });
  if (deleted_count == 0) co_return;
  // No deletion of an earlier schedule follows the commit of a change.
  const auto written = co_await cluster_.WriteVolumeRecords(
      {std::move(record)}, {{MakeKey<SnapshotScheduleRecord>(""), stored_.revision}});
  if (written && deleted_count == expired.size()) {
    timers_.at(id).deletion_retry_time = WallTime::min();
  }
}

}  // namespace spindown
