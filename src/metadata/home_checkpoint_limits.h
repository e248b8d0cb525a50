#pragma once

// The sizes of the parts of a HomeCheckpoint, for a home region of `region_size` bytes.

#include <algorithm>
#include <cstdint>

#include "base/units.h"
#include "metadata/home_records.h"

namespace spindown {

inline constexpr uint64_t kMaxCheckpointChangeCount = 8192;
inline constexpr uint64_t kMaxInvalidSectorsSize = 40;  // Of one encoded InvalidSectors.

// Without the page references.
constexpr uint64_t GetBaseCheckpointSize(uint64_t region_size) {
  return (256 * kKiB) + std::min(region_size / 8192, 3 * kMiB);
}

constexpr uint64_t GetMaxPartlyValidUnitCount(uint64_t region_size) {
  return GetBaseCheckpointSize(region_size) / 4 / kMaxInvalidSectorsSize;
}

// Bounds the sum of HomeEntry::GetMaxEncodedSize.
constexpr uint64_t GetHomeListCapacity(uint64_t region_size) {
  // Upper bounds of encoded sizes.
  constexpr uint64_t kFixedSize = kKiB;
  constexpr uint64_t kChangeSize = 16;
  return GetBaseCheckpointSize(region_size) - kFixedSize -
         (kMaxCheckpointChangeCount * kChangeSize) -
         (GetMaxPartlyValidUnitCount(region_size) * kMaxInvalidSectorsSize);
}

// The most homes that are placed on a disk with this NodeRecord::home_capacity. Most homes have one
// fragment, which leaves space for fragmented, unlisted and uncollected ones.
inline uint64_t GetMaxHomeCount(uint64_t home_capacity) {
  const HomeEntry entry{.fragments = std::vector<ByteRange>(2)};
  return GetHomeListCapacity(home_capacity) / entry.GetMaxEncodedSize();
}

// The part of GetMaxHomeCount that creations and resizes leave to snapshot stores and repairs.
inline uint64_t GetReservedHomeCount(uint64_t home_capacity) {
  return GetMaxHomeCount(home_capacity) / 8;
}

}  // namespace spindown
