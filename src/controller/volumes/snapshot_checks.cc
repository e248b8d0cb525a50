#include "controller/volumes/snapshot_checks.h"

#include <algorithm>

#include "base/result_macros.h"
#include "controller/volumes/volume_wait.h"

namespace spindown {

bool IsSnapshotLost(const VolumeEntry& volume, const Snapshot& snapshot) {
  const SnapshotReport& report = volume.observation.report->snapshots;
  const ObservedState& state = volume.observation.state;
  return snapshot.version < std::max(report.loss_version, state.snapshot_loss_version) ||
         std::ranges::binary_search(report.lost_snapshots, snapshot.version) ||
         std::ranges::binary_search(state.lost_snapshots, snapshot.version);
}

Result<SnapshotEntry> FindSnapshot(const ClusterState& cluster, const SnapshotName& name) {
  SPINDOWN_ASSIGN_OR_RETURN(const VolumeEntry* const volume,
                            FindVolumeByName(cluster, name.volume_name));
  const Snapshot* const snapshot = volume->record().FindSnapshot(name.snapshot_name);
  if (snapshot != nullptr) return SnapshotEntry{*volume, *snapshot};
  return MakeError(ErrorCode::kNotFound, "snapshot {:?} does not exist", name.Format());
}

Result<SnapshotEntry> FindIntactSnapshot(const ClusterState& cluster, const SnapshotName& name) {
  Result<SnapshotEntry> entry = FindSnapshot(cluster, name);
  if (!entry || !IsSnapshotLost(entry->volume, entry->snapshot)) return entry;
  return MakeError(ErrorCode::kConflict, "snapshot {} is lost, and can only be deleted",
                   name.Format());
}

Result<const VolumeEntry*> CheckNewSnapshot(const ClusterState& cluster, const SnapshotName& name) {
  SPINDOWN_ASSIGN_OR_RETURN(const VolumeEntry* const volume,
                            FindVolumeByName(cluster, name.volume_name));
  const VolumeRecord& record = volume->record();
  if (record.FindSnapshot(name.snapshot_name) != nullptr) {
    return MakeError(ErrorCode::kAlreadyExists, "snapshot {} already exists", name.Format());
  }
  if (record.snapshots.size() >= kMaxSnapshotCount) {
    return MakeError(ErrorCode::kLimitExceeded, "volume {} has the maximum of {} snapshots",
                     record.name, kMaxSnapshotCount);
  }
  if (record.revert_intent || record.clone_origin) {
    return MakeError(ErrorCode::kConflict, "volume {} can get a snapshot only after its {}",
                     record.name, record.revert_intent ? "revert" : "copy from its origin");
  }
  if (record.is_restoring) {
    return MakeError(ErrorCode::kConflict,
                     "the restore of volume {} is incomplete; wait for it, or delete the volume "
                     "and repeat `backup restore`",
                     record.name);
  }
  if (cluster.IsServing(*volume)) return volume;
  return MakeError(ErrorCode::kUnavailable, "volume {} has no serving manager", record.name);
}

Result<> CheckNoSnapshot(const VolumeRecord& record) {
  if (record.snapshots.empty()) return {};
  return MakeError(ErrorCode::kConflict,
                   "volume {} has {} snapshot(s); delete them, or use --force", record.name,
                   record.snapshots.size());
}

Result<> CheckNoClone(const ClusterState& cluster, const VolumeRecord& origin,
                      std::optional<Version> version) {
  for (const VolumeId id : cluster.copying_clone_ids()) {
    const VolumeEntry& volume = cluster.volumes().at(id);
    const std::optional<CloneOrigin>& source = volume.record().clone_origin;
    if (source->volume == origin.id && version.value_or(source->version) == source->version) {
      return MakeError(ErrorCode::kConflict,
                       "the clone {} is still copying a snapshot of volume {}; wait, or delete it",
                       volume.record().name, origin.name);
    }
  }
  return {};
}

Result<> CheckSnapshotUnused(const ClusterState& cluster, const SnapshotEntry& entry) {
  const VolumeRecord& record = entry.volume.record();
  if (record.revert_intent && record.revert_intent->version == entry.snapshot.version &&
      !IsSnapshotLost(entry.volume, entry.snapshot)) {
    return MakeError(ErrorCode::kConflict,
                     "volume {} is being reverted to the version of snapshot {}", record.name,
                     entry.snapshot.name);
  }
  return CheckNoClone(cluster, record, entry.snapshot.version);
}

}  // namespace spindown
