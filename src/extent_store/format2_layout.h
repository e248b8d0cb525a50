#pragma once

#include <algorithm>
#include <cstdint>

#include "base/units.h"
#include "device/block_device.h"

namespace spindown {

// The positions of the structures of home format 2; see docs/design/formats/homes.md.
class Format2Layout {
 public:
  static constexpr uint64_t kPageEntryCount = 1024;
  static constexpr uint64_t kPageSize = kPageEntryCount * sizeof(uint32_t);
  // The bytes of the region that one page covers.
  static constexpr uint64_t kLeafSpan = kPageEntryCount * kSectorSize;
  static constexpr uint64_t kDirectorySpan = kPageEntryCount * kLeafSpan;

  explicit Format2Layout(uint64_t region_size) : region_size_(region_size) {}

  ByteRange GetTableRange(size_t copy_index) const {
    const uint64_t size = std::clamp(AlignDown(region_size_ / 256, kSectorSize), 2 * kKiB, kMiB) +
                          AlignUp(5 * GetDirectoryCount(), kSectorSize);
    return {copy_index * size, size};
  }
  // Contains the fragments of all homes.
  ByteRange GetDataRange() const {
    const uint64_t offset = std::min(GetTableRange(1).end(), region_size_);
    return {offset, region_size_ - offset};
  }
  uint64_t GetLeafOffset(uint64_t leaf_index, size_t slot) const {
    const ByteRange area = GetChecksumArea(region_size_);
    return area.offset + (slot * (area.length / 2)) + (leaf_index * kPageSize);
  }
  uint64_t GetDirectoryOffset(uint64_t directory_index, size_t slot) const {
    return GetLeafOffset(DivideRoundingUp(region_size_, kLeafSpan) + directory_index, slot);
  }
  // The end of the half of the checksum area for `slot`, which format 2 never wrote.
  ByteRange GetUnusedRange(size_t slot) const {
    const uint64_t offset = GetDirectoryOffset(GetDirectoryCount(), slot);
    return {offset, GetLeafOffset(0, slot + 1) - offset};
  }

 private:
  uint64_t GetDirectoryCount() const { return DivideRoundingUp(region_size_, kDirectorySpan); }

  uint64_t region_size_;
};

}  // namespace spindown
