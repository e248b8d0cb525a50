#pragma once

#include <optional>

#include "controller/state/cluster_state.h"
#include "metadata/export_name.h"

// The preconditions of the operations on snapshots.

namespace spindown {

// Valid until the record of the volume changes.
struct SnapshotEntry {
  const VolumeEntry& volume;
  const Snapshot& snapshot;
};

// True if lost log records or a destroyed table have made the contents of `snapshot` unknown.
bool IsSnapshotLost(const VolumeEntry& volume, const Snapshot& snapshot);

// Fails with kNotFound.
Result<SnapshotEntry> FindSnapshot(const ClusterState& cluster, const SnapshotName& name);
// Also fails with kConflict if the snapshot is lost.
Result<SnapshotEntry> FindIntactSnapshot(const ClusterState& cluster, const SnapshotName& name);

// Returns the volume if it can get the snapshot. Fails with kUnavailable while it does not serve.
Result<const VolumeEntry*> CheckNewSnapshot(const ClusterState& cluster, const SnapshotName& name);

// Fails with kConflict if the volume has a snapshot.
Result<> CheckNoSnapshot(const VolumeRecord& record);
// Fails with kConflict while a clone copies a snapshot of `origin`, or the one of `version`.
Result<> CheckNoClone(const ClusterState& cluster, const VolumeRecord& origin,
                      std::optional<Version> version = {});
// Fails with kConflict while a clone or a revert needs the snapshot. No revert needs a lost one.
Result<> CheckSnapshotUnused(const ClusterState& cluster, const SnapshotEntry& entry);

}  // namespace spindown
