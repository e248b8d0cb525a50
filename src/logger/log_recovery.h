#pragma once

#include <cstdint>
#include <vector>

#include "device/block_device.h"
#include "logger/log_index.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace spindown {

// The position at which a log is appended to.
struct LogHead {
  uint64_t table_sequence = 0;  // Of the last segment table.
  uint64_t offset = 0;          // Of the next group, in the open segment.
  uint64_t reserved_end = 0;    // The stored `summary.offset` of the open segment.
  Payload summary;              // Of the open segment so far.
  uint64_t record_count = 0;    // Likewise.
};

// Rebuilds the empty `index` from the segment table, the summaries of the sealed segments and a
// scan of the open segment. Writes nothing. A torn or damaged record is omitted, and a log without
// an intact table is empty. Records that were truncated shortly before the boot can reappear.
//
// Fails with kIoError if the disk has failed, with kUnsupportedVersion for a newer format, and with
// kCorrupt if the log was written with another capacity.
Task<Result<LogHead>> RecoverLog(BlockDevice& device, LogIndex& index, Probes& probes);

// Returns the groups that RecoverLog would find in `segment`. Fails if a read or
// CheckNeedsNoSpinUp fails.
Task<Result<std::vector<GroupTrailer>>> ReadSegmentGroups(BlockDevice& device,
                                                          SegmentDescriptor segment,
                                                          IoContext context);

}  // namespace spindown
