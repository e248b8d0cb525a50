#pragma once

#include "metadata/journal/metadata_restore.h"

namespace spindown {

// The part of MergeForRestore that makes the records of each volume complete and consistent. Every
// counter skips the values that the lost store may have issued without a surviving record.
Result<> ReconcileVolumes(RestoredMetadata& restored,
                          const std::set<NodeId>& nodes_without_journal);

}  // namespace spindown
