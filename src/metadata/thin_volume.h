#pragma once

// The sizes of thin volumes; see docs/guides/volumes.md.

#include <algorithm>

#include "metadata/home_checkpoint_limits.h"
#include "metadata/schema.h"

namespace spindown {

// The bitmap of a clone is never thin.
inline bool IsThinRun(const VolumeRecord& volume, ByteRange run) {
  return volume.chunk_size != 0 && run.offset < kCloneBitmapOffset;
}

// The smallest chunk size at which the fragments of a full disk take at most a third of its home
// list, even if mapped and unmapped chunks alternate.
inline uint64_t SelectChunkSize(uint64_t home_capacity, uint64_t extent_size) {
  const uint64_t size_per_chunk =
      HomeEntry{.fragments = std::vector<ByteRange>(2)}.GetMaxEncodedSize() -
      HomeEntry().GetMaxEncodedSize();
  const uint64_t max_chunk_count = GetHomeListCapacity(home_capacity) / 3 / size_per_chunk;
  uint64_t chunk_size = extent_size;
  while (home_capacity / chunk_size > max_chunk_count) chunk_size *= 2;
  return chunk_size;
}

// The space that placement leaves free on a disk whose homes can grow by `unreserved_size`.
constexpr uint64_t GetGrowthMargin(uint64_t home_capacity, uint64_t unreserved_size) {
  return std::min(unreserved_size, home_capacity / 8);
}

// Of one replica; see VolumeRecord::GetPlacedSize for `base_offset`.
inline uint64_t SumReservedSize(const VolumeRecord& volume, uint64_t base_offset) {
  uint64_t size = 0;
  for (const RunPlacement& run : volume.runs) {
    if (GetBaseOffset(run.range.offset) == base_offset) size += run.GetReservedSize();
  }
  return size;
}

// A new thin run reserves one chunk, unless a clone is about to copy into it.
inline uint64_t GetInitialUnreservedSize(const VolumeRecord& volume, ByteRange run) {
  if (!IsThinRun(volume, run) || volume.clone_origin) return 0;
  return run.length - std::min(run.length, volume.chunk_size);
}

}  // namespace spindown
