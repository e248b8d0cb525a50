#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "base/byte_ranges.h"
#include "base/identifiers.h"

namespace spindown::backup {

inline constexpr uint32_t kDefaultJobCount = 24;
inline constexpr uint64_t kMaxReadSize = 4 * kMiB;

// The unit of work, and of the progress that an interrupted backup keeps.
struct Chunk {
  size_t volume_index = 0;
  ByteRange range;
};

// The chunks of all volumes, by the disk of their first home. Each job takes the next disk and
// reads all of its chunks, so a disk wakes at most once, and the disks of one server follow each
// other.
using CopyPlan = std::map<DiskId, std::vector<Chunk>>;

inline void AddRunToPlan(CopyPlan& plan, size_t volume_index, ByteRange run, DiskId disk) {
  VisitAlignedParts(run, kGiB, [&](ByteRange part) { plan[disk].push_back({volume_index, part}); });
}

}  // namespace spindown::backup
