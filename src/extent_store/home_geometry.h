#pragma once

#include <optional>

#include "base/result.h"
#include "metadata/home_records.h"

namespace spindown {

inline constexpr uint64_t kMinUnitSize = 4 * kKiB;
inline constexpr uint64_t kMaxUnitSize = 64 * kKiB;

// The positions and bounds of the structures of a home region; see docs/design/formats/homes.md.
class HomeGeometry {
 public:
  // The arguments are those of VersionedDevice.
  HomeGeometry(uint64_t region_size, std::optional<uint64_t> format2_size);

  // The space for homes. Its length is a multiple of `extent_size`, and can be 0.
  ByteRange GetDataRange(uint64_t extent_size) const;
  ByteRange GetCheckpointRange(size_t copy_index) const;
  // Returns a layout with the smallest unit of at least `unit_size` whose pages fit. Fails if the
  // region is too small for any.
  Result<HomeLayout> PlanLayout(uint64_t unit_size) const;

  // The units cover the offsets below this.
  uint64_t covered_size() const { return covered_size_; }
  // A checkpoint has space for these. The first bounds the sum of HomeEntry::GetMaxEncodedSize.
  uint64_t GetHomeListCapacity() const;
  uint64_t GetMaxChangeCount(uint64_t unit_size) const;
  uint64_t GetMaxPartlyValidUnitCount() const;
  // Bounds the memory of the loaded pages. It holds all pages of kMaxUnitSize.
  uint64_t GetPageCacheSize() const;
  // With the changes that the pages lack.
  uint64_t GetTableMemorySize() const { return GetPageCacheSize() + (2 * GetJournalSize()); }

 private:
  uint64_t GetJournalSize() const;
  uint64_t GetCheckpointSize() const;
  uint64_t GetPageUnitCount(uint64_t unit_size) const;
  // The size of one slot of all pages.
  uint64_t GetTableSize(uint64_t unit_size) const;
  uint64_t GetMetadataSize() const;

  uint64_t covered_size_;
  bool is_format2_;
};

}  // namespace spindown
