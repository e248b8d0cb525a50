#pragma once

// Detects an empty or rolled-back disk without spinning it up; see docs/design/formats/disk.md. The
// disks must have their owner. Those that have failed are skipped.

#include "metadata/schema.h"
#include "node/node.h"

namespace spindown {

// Marks `record`, which describes a new boot, for each region that is behind the node's
// DiskGenerationRecord.
Task<Result<>> CheckDiskGenerations(const NodeOptions& options, NodeRecord& record);

// Advances the generation of each region, and returns those that are durable by `deadline`. This
// erases what CheckDiskGenerations has found, so its record must be stored first.
Task<Result<DiskGenerationRecord>> AdvanceDiskGenerations(const NodeOptions& options, NodeId node,
                                                          TimePoint deadline);

// Raises the stored generations to those of `record`. A retry is idempotent.
Task<Result<>> StoreDiskGenerations(const NodeOptions& options, NodeId node,
                                    DiskGenerationRecord record);

}  // namespace spindown
