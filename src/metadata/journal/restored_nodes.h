#pragma once

#include "metadata/journal/metadata_restore.h"

namespace spindown {

// The part of MergeForRestore that gives each mentioned node a record with all its mentioned disks.
// Returns the nodes whose missing journals `options` has exempted.
Result<std::set<NodeId>> ReconcileNodes(MetadataSnapshot& merged,
                                        std::span<const SnapshotFrame> sources,
                                        const MergeOptions& options);

}  // namespace spindown
