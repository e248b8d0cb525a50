#pragma once

#include <string_view>

#include "controller/election/leader_store.h"
#include "controller/membership/heartbeat_service.h"
#include "controller/state/cluster_state.h"
#include "controller/state/leader_environment.h"
#include "controller/state/leader_view.h"
#include "controller/state/planner.h"
#include "controller/state/volume_filter.h"

namespace spindown {

// Executes `volume sleep` and `volume wake`, and keeps them in force across a failover.
class SleepService {
 public:
  SleepService(const LeaderEnvironment& environment, LeaderStore& store, ClusterState& cluster,
               Planner& planner, const LeaderView& view, HeartbeatService& heartbeats)
      : environment_(environment),
        store_(store),
        cluster_(cluster),
        planner_(planner),
        view_(view),
        heartbeats_(heartbeats) {}

  Task<Result<>> Load();
  void ApplyPlan();
  Task<Result<>> SleepVolume(VolumeId id);
  Task<Result<>> WakeVolume(VolumeId id);

 private:
  static bool HasSleepCommand(const VolumeEntry& volume);
  void ApplyCommand(VolumeEntry& volume, VolumeCommand command);
  Task<> ReclaimEarlierWrites(VolumeId id);
  Task<> CollectManagerReport(const VolumeEntry& volume);
  Task<Result<>> SetCommand(VolumeId id, bool should_sleep);
  Task<> DeleteCommand(VolumeId id);
  bool UsesOnlyPlannedLogs(const VolumeEntry& volume) const;
  bool AreIdleDisksInStandby(const VolumeEntry& volume) const;

  const LeaderEnvironment& environment_;
  LeaderStore& store_;
  ClusterState& cluster_;
  Planner& planner_;
  const LeaderView& view_;
  HeartbeatService& heartbeats_;
  VolumeFilter commanded_volumes_{cluster_, HasSleepCommand};
  uint64_t uninformed_plan_count_ = 0;  // These plans have started before the latest command.
  TaskScope tasks_;
};

}  // namespace spindown
