#pragma once

#include <optional>

#include "metadata/history_records.h"
#include "metadata/journal/metadata_snapshot.h"

namespace spindown {

// Returns evidence if `store` lacks a commit that the `journal` of `node` holds. Both must belong
// to one cluster. It reads fewer than ten keys, unless it finds such evidence.
Task<Result<std::optional<RollbackRecord>>> FindRollback(MetadataStore& store,
                                                         const MetadataSnapshot& journal,
                                                         NodeId node);

}  // namespace spindown
