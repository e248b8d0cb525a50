#pragma once

#include "metadata/journal/metadata_snapshot.h"
#include "node/node.h"

namespace spindown {

// Like MakeNode, but the node journals the metadata that it acts on in its data directory. If the
// journal shows that the metadata store was rolled back, the node stops the whole cluster.
std::unique_ptr<Node> MakeJournaledNode(NodeOptions options);

// Reads the journal of a stopped node as a source of a restore. If the journal or the directory's
// identity is damaged, `source_node` is 0: the remaining values are valid but incomplete.
Task<Result<SnapshotFrame>> ReadNodeJournal(Storage& storage);

}  // namespace spindown
