#pragma once

#include <map>
#include <string>
#include <vector>

#include "controller/operations.h"
#include "controller/volumes/connection_service.h"
#include "controller/volumes/volume_service.h"
#include "metadata/export_name.h"

namespace spindown {

// What the commit of a scheduled snapshot also stores.
struct ScheduledCut {
  VolumeId volume = 0;
  std::string schedule_name;
  std::vector<SchedulePosition> positions;  // Replace those of the volume.
  bool is_retry = false;
};

// The operations on snapshots; see Leader. It also enlarges the snapshot stores, and ends the cuts,
// reverts and copies of clones that the managers report.
class SnapshotService {
 public:
  SnapshotService(const LeaderEnvironment& environment, LeaderStore& store, EventLog& events,
                  ClusterState& cluster, Planner& planner, VolumeService& volumes,
                  ConnectionService& connections)
      : environment_(environment),
        store_(store),
        events_(events),
        cluster_(cluster),
        planner_(planner),
        volumes_(volumes),
        connections_(connections) {}

  Task<Result<>> CreateSnapshots(std::vector<SnapshotName> names);
  // Makes one attempt, and records no event.
  Task<Result<>> CreateScheduledSnapshot(SnapshotName name, ScheduledCut scheduled);
  Task<Result<>> DeleteSnapshot(SnapshotName name);
  Task<Result<>> StartRevert(SnapshotName name);
  Task<Result<VolumeId>> CloneSnapshot(SnapshotName name, std::string clone_name,
                                       CloneOptions options);
  void ApplyPlan();

 private:
  // It can be repeated after the errors of CutVolumes.
  Task<Result<>> AttemptCut(const std::vector<SnapshotName>& names, Duration hold_timeout,
                            const ScheduledCut* scheduled = nullptr);
  // Gives each volume its first snapshot store, unless it has one.
  Task<Result<>> AddStores(std::span<const VolumeEntry* const> volumes);
  // Completes when the manager has applied the current record.
  Task<Result<>> AwaitManager(std::string volume_name);
  // Adds only a part of the missing size if the cluster has no room for more.
  Result<> EnlargeStore(VolumeRecord& record, uint64_t store_size,
                        SpaceAllocator::Reservation& reservation) const;
  static bool NeedsUpdate(const VolumeEntry& volume);
  // Requires NeedsUpdate.
  bool IsUpdateDue(const VolumeEntry& volume) const;
  Task<> UpdateRecord(VolumeId id);
  Task<Result<>> StoreRevertIntent(SnapshotName name, Transaction::Comparison is_unused);

  const LeaderEnvironment& environment_;
  LeaderStore& store_;
  EventLog& events_;
  ClusterState& cluster_;
  Planner& planner_;
  VolumeService& volumes_;
  ConnectionService& connections_;
  std::map<VolumeId, TimePoint> growth_retry_times_;  // Of the stores that found no room.
  VolumeFilter outdated_volumes_{cluster_, NeedsUpdate};
  TaskScope updates_;
};

}  // namespace spindown
