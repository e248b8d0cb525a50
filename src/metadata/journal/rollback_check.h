#pragma once

#include <optional>

#include "metadata/history_records.h"
#include "metadata/journal/metadata_snapshot.h"
#include "metadata/schema.h"

namespace spindown {

// Returns what `store` lacks if it has returned `entry` after `journaled_revision` of that key, or
// an empty string. That is evidence of a rollback only after a confirmed read.
Task<Result<std::string>> FindLostRevision(MetadataStore& store, KeyValue entry,
                                           Revision journaled_revision);

// True if the `journal` of a node has a later boot than its `stored` record. Unlike revisions, boot
// IDs are comparable across a restore, so this exposes one that was made from an outdated journal.
bool HasLaterBoot(const MetadataSnapshot& journal, const NodeRecord& stored);

// Returns evidence if `store` lacks a commit that the `journal` of `node` holds. Both must belong
// to one cluster. It reads about ten keys, unless it finds such evidence.
Task<Result<std::optional<RollbackRecord>>> FindRollback(MetadataStore& store,
                                                         const MetadataSnapshot& journal,
                                                         NodeId node);

}  // namespace spindown
