#pragma once

// Recovery from the loss of the whole metadata store.

#include <set>
#include <span>

#include "metadata/journal/metadata_snapshot.h"

namespace spindown {

// Returns every key of `store`.
Task<Result<MetadataSnapshot>> ReadBackup(MetadataStore& store);

// Merges backups and the journals of stopped nodes into the contents of a new store. Any node may
// be the only one that knows the latest state of a volume. The merge therefore fails with kConflict
// unless each node has a current journal in `sources`, was removed, or is in `removed_nodes`.
Result<MetadataSnapshot> MergeForRestore(std::span<const SnapshotFrame> sources,
                                         const std::set<NodeId>& removed_nodes);

// Fails with kAlreadyExists unless `store` is empty. Nodes refuse a partly written store.
Task<Result<>> WriteRestoredMetadata(MetadataStore& store, MetadataSnapshot snapshot);

}  // namespace spindown
