#include "device/disk_layout.h"

#include <algorithm>

namespace spindown {

RegionLayout DiskLayout::GetRegion(RegionKind kind, bool has_format2_size) const {
  const uint64_t nominal_home_size = GetNominalSize(RegionKind::kHomes);
  const uint64_t remaining_size = nominal_home_size - std::min(nominal_home_size, kReservedSize);
  const ByteRange outer_homes{2 * kSuperblockSize, AlignDown(remaining_size / 2, kMiB)};
  const ByteRange log{outer_homes.end() + (2 * kSuperblockSize), log_size_ + kLogExtensionSize};
  const uint64_t superblock_offset = kind == RegionKind::kLog ? 0 : kSuperblockSize;
  const std::array superblocks = {
      ByteRange{superblock_offset, kSuperblockSize},
      ByteRange{outer_homes.end() + superblock_offset, kSuperblockSize}};
  if (kind == RegionKind::kLog) return {superblocks, {log, ByteRange{log.end(), 0}}};

  const uint64_t home_size =
      has_format2_size ? GetChecksumArea(nominal_home_size).end() : remaining_size;
  return {superblocks, {outer_homes, ByteRange{log.end(), home_size - outer_homes.length}}};
}

}  // namespace spindown
