#pragma once

#include <absl/container/btree_set.h>

#include <map>
#include <string>
#include <vector>

#include "controller/state/power_limits.h"
#include "controller/volumes/snapshot_service.h"
#include "metadata/snapshot_schedule_record.h"

namespace spindown {

// Takes and deletes the snapshots of the SnapshotSchedules; see "Schedules" in
// docs/design/protocol.md.
//
// All progress is in the VolumeRecords: one commit adds a snapshot and advances the volume's
// SchedulePosition. This object only orders the volumes by their next due time, so it visits a
// volume when its record has changed or its work is due.
class SnapshotScheduler {
 public:
  struct Failure {
    std::string volume_name;
    std::string schedule_name;
    std::string message;
  };

  SnapshotScheduler(const LeaderEnvironment& environment, LeaderStore& store, EventLog& events,
                    ClusterState& cluster, const PowerLimits& limits, SnapshotService& snapshots)
      : environment_(environment),
        store_(store),
        events_(events),
        cluster_(cluster),
        limits_(limits),
        snapshots_(snapshots) {}

  Task<Result<>> Load();
  // Creates or replaces the schedule of that name. It ignores `schedule.change_time`.
  Task<Result<>> SetSchedule(SnapshotSchedule schedule);
  // The snapshots of the schedule stay.
  Task<Result<>> DeleteSchedule(std::string name);
  void ApplyPlan();

  const std::vector<SnapshotSchedule>& schedules() const { return stored_.record.schedules; }
  // The volumes whose due snapshot has failed, until one succeeds.
  const std::map<VolumeId, Failure>& failures() const { return failures_; }
  // Returns for how long the oldest due work has waited for its start.
  Duration GetDelay() const;

 private:
  // Of a volume that a schedule selects.
  struct VolumeTimer {
    WallTime due_time = WallTime::max();  // Its key in `queue_`. The maximum if it is not queued.
    WallTime creation_retry_time = WallTime::min();
    WallTime deletion_retry_time = WallTime::min();
    uint32_t failed_attempt_count = 0;
    bool has_job = false;
  };

  static constexpr uint64_t kMaxJobCount = 128;

  WallTime GetWallTime() const { return environment_.clock().GetWallTime(); }
  Task<Result<>> StoreSchedules(SnapshotScheduleRecord record);
  void ResetTimers();
  void UpdateTimer(VolumeId id);
  bool HasDueVolume() const;
  Task<> DispatchJobs();
  Task<> RunJob(VolumeId id, Semaphore::Permit permit);
  Task<> CreateDueSnapshots(VolumeId id);
  Task<Result<>> CreateSnapshot(const VolumeRecord& volume, const SnapshotSchedule& schedule);
  void RecordFailure(VolumeId id, const std::string& schedule_name, const Error& error);
  std::vector<Snapshot> ListExpired(const VolumeEntry& volume) const;
  Task<> DeleteExpiredSnapshots(VolumeId id);

  const LeaderEnvironment& environment_;
  LeaderStore& store_;
  EventLog& events_;
  ClusterState& cluster_;
  const PowerLimits& limits_;
  SnapshotService& snapshots_;
  Stored<SnapshotScheduleRecord> stored_;
  Semaphore record_mutex_{1};
  VolumeIdSet& changed_volumes_ = cluster_.SubscribeToVolumes(VolumeChange::kHomes);
  std::map<VolumeId, VolumeTimer> timers_;
  absl::btree_set<std::pair<WallTime, VolumeId>> queue_;
  std::map<VolumeId, Failure> failures_;
  WallTime last_plan_time_ = WallTime::min();
  TimePoint next_start_time_ = TimePoint::min();
  Semaphore job_slots_{kMaxJobCount};
  TaskScope jobs_;
  TaskScope dispatcher_;
};

}  // namespace spindown
