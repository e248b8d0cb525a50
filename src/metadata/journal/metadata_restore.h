#pragma once

// Recovery from the loss or the rollback of the whole metadata store.

#include <set>
#include <span>
#include <vector>

#include "metadata/journal/metadata_snapshot.h"

namespace spindown {

// Returns every key of `store`.
Task<Result<MetadataSnapshot>> ReadBackup(MetadataStore& store);

struct MergeOptions {
  std::set<NodeId> expected_nodes;  // They need a journal even if no source mentions them.
  // The operator accepts that the journals of these nodes are missing.
  std::set<NodeId> removed_nodes;
  std::set<NodeId> nodes_without_journal;  // They stay in the cluster with their data.
  uint64_t history_id = 0;                 // Of the RestoreRecord.
};

struct RestoredMetadata {
  MetadataSnapshot snapshot;
  std::vector<std::string> warnings;  // Name each volume that is not restored exactly.
};

// Merges backups and the journals of stopped nodes into the contents of a new store. Any node may
// be the only one that knows the latest state of a volume. The merge therefore fails with kConflict
// unless each node that any source mentions has a current journal in `sources`, was removed, or is
// exempted by `options`.
Result<RestoredMetadata> MergeForRestore(std::span<const SnapshotFrame> sources,
                                         const MergeOptions& options);

// Fails with kAlreadyExists unless `store` is empty. Nodes refuse a partly written store.
Task<Result<>> WriteRestoredMetadata(MetadataStore& store, MetadataSnapshot snapshot);

}  // namespace spindown
