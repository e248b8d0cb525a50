#pragma once

#include <string_view>

#include "controller/membership/heartbeat_service.h"
#include "controller/state/leader_context.h"

namespace spindown {

// Keyed by volume ID, and deleted with the volume: the last `volume sleep` or `volume wake`.
struct CommandRecord {
  static constexpr std::string_view kKeyPrefix = "commands/";

  VolumeId id = 0;
  bool should_sleep = false;
  WallTime time;
};

// Executes `volume sleep` and `volume wake`, and keeps them in force across a failover.
class SleepService {
 public:
  SleepService(LeaderContext& context, HeartbeatService& heartbeats)
      : context_(context), heartbeats_(heartbeats) {}

  Task<Result<>> Load();
  void ApplyPlan();
  Task<Result<>> SleepVolume(VolumeId id);
  Task<Result<>> WakeVolume(VolumeId id);

 private:
  Task<> ReclaimEarlierWrites(VolumeId id);
  Task<> CollectManagerReport(const VolumeEntry& volume);
  Task<Result<>> SetCommand(VolumeId id, bool should_sleep);
  Task<> DeleteCommand(VolumeId id);
  bool UsesOnlyPlannedLogs(const VolumeEntry& volume) const;
  bool AreIdleDisksInStandby(const VolumeEntry& volume) const;

  LeaderContext& context_;
  HeartbeatService& heartbeats_;
  TaskScope tasks_;
};

}  // namespace spindown
