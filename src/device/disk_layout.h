#pragma once

#include <array>
#include <cstdint>
#include <string_view>

#include "device/block_device.h"

namespace spindown {

enum class RegionKind : uint8_t { kLog, kHomes };

constexpr std::string_view GetRegionName(RegionKind kind) {
  return kind == RegionKind::kLog ? "log" : "homes";
}

// The device ranges of one region.
struct RegionLayout {
  std::array<ByteRange, 2> superblocks;
  std::array<ByteRange, 2> parts;  // The region is their concatenation. Either can be empty.

  uint64_t GetSize() const { return parts[0].length + parts[1].length; }
};

// Places the superblocks and the two regions on a device; see docs/design/formats/disk.md. The log
// is in the middle of the homes, where the seeks between them are shortest.
class DiskLayout {
 public:
  static constexpr uint64_t kSuperblockSize = kMaxPhysicalSectorSize;
  // The part of the home region's nominal size that other structures take.
  static constexpr uint64_t kReservedSize = (4 * kSuperblockSize) + kLogExtensionSize;

  // Requires multiples of kMaxPhysicalSectorSize, and log_size < capacity.
  DiskLayout(uint64_t capacity, uint64_t log_size) : capacity_(capacity), log_size_(log_size) {}

  // The share of the capacity that the settings give to a region, which was its size in format 2.
  uint64_t GetNominalSize(RegionKind kind) const {
    return kind == RegionKind::kLog ? log_size_ : capacity_ - log_size_;
  }
  // Format 2 stored superblocks and checksums beyond the capacity. If `has_format2_size`, the home
  // region keeps that space, so that a full disk can be converted. No offset depends on it.
  RegionLayout GetRegion(RegionKind kind, bool has_format2_size) const;

 private:
  uint64_t capacity_;
  uint64_t log_size_;
};

}  // namespace spindown
