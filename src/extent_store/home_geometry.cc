#include "extent_store/home_geometry.h"

#include <algorithm>

#include "base/device_info.h"
#include "extent_store/format2_layout.h"
#include "metadata/home_checkpoint_limits.h"

namespace spindown {
namespace {

constexpr uint64_t kMinPageUnitCount = 8192;
// An upper bound of the encoded size, which includes its share of the format 2 roots.
constexpr uint64_t kReferenceSize = 32;

}  // namespace

HomeGeometry::HomeGeometry(uint64_t region_size, std::optional<uint64_t> format2_size)
    : covered_size_(format2_size.value_or(region_size)), is_format2_(format2_size.has_value()) {}

ByteRange HomeGeometry::GetDataRange(uint64_t extent_size) const {
  const uint64_t offset =
      AlignUp(is_format2_ ? Format2Layout(covered_size_).GetTableRange(1).end() : GetMetadataSize(),
              extent_size);
  return {offset, AlignDown(covered_size_ - std::min(offset, covered_size_), extent_size)};
}

ByteRange HomeGeometry::GetCheckpointRange(size_t copy_index) const {
  const uint64_t size = GetCheckpointSize();
  return {is_format2_ ? Format2Layout(covered_size_).GetUnusedRange(copy_index).offset
                      : copy_index * size,
          size};
}

Result<HomeLayout> HomeGeometry::PlanLayout(uint64_t unit_size) const {
  for (; unit_size <= kMaxUnitSize; unit_size *= 2) {
    const uint64_t table_size = GetTableSize(unit_size);
    const ByteRange journal{GetCheckpointRange(1).end(), GetJournalSize()};
    const uint64_t table_end = journal.end() + table_size;
    if (is_format2_ ? table_end <= Format2Layout(covered_size_).GetUnusedRange(1).end()
                    : GetMetadataSize() <= covered_size_) {
      return HomeLayout{
          .unit_size = unit_size,
          .page_unit_count = GetPageUnitCount(unit_size),
          .slot_offsets = {journal.end(), is_format2_ ? GetCheckpointRange(0).end() : table_end},
          .journal = journal};
    }
  }
  return MakeError(ErrorCode::kIoError, "a home region of {} bytes cannot hold its checksums",
                   covered_size_);
}

uint64_t HomeGeometry::GetHomeListCapacity() const {
  return spindown::GetHomeListCapacity(covered_size_);
}

uint64_t HomeGeometry::GetMaxChangeCount(uint64_t unit_size) const {
  return std::min(covered_size_ / unit_size / 32, kMaxCheckpointChangeCount);
}

uint64_t HomeGeometry::GetMaxPartlyValidUnitCount() const {
  return spindown::GetMaxPartlyValidUnitCount(covered_size_);
}

uint64_t HomeGeometry::GetPageCacheSize() const {
  return std::max(GetTableSize(kMaxUnitSize), std::min(GetTableSize(kMinUnitSize), 16 * kMiB));
}

uint64_t HomeGeometry::GetJournalSize() const {
  return std::clamp(AlignDown(covered_size_ / 4096, kMaxPhysicalSectorSize), 128 * kKiB, 2 * kMiB);
}

uint64_t HomeGeometry::GetCheckpointSize() const {
  const uint64_t max_page_count = DivideRoundingUp(covered_size_, kMinUnitSize * kMinPageUnitCount);
  return AlignUp(GetBaseCheckpointSize(covered_size_) + (max_page_count * kReferenceSize),
                 kMaxPhysicalSectorSize);
}

uint64_t HomeGeometry::GetPageUnitCount(uint64_t unit_size) const {
  const uint64_t unit_count = DivideRoundingUp(covered_size_, unit_size);
  return std::min(std::max(unit_size / 2, kMinPageUnitCount),
                  AlignUp(unit_count + 1, kMaxPhysicalSectorSize / sizeof(uint32_t)));
}

uint64_t HomeGeometry::GetTableSize(uint64_t unit_size) const {
  return AlignUp(DivideRoundingUp(covered_size_, unit_size), GetPageUnitCount(unit_size)) *
         sizeof(uint32_t);
}

// The capacity for homes does not depend on the unit size.
uint64_t HomeGeometry::GetMetadataSize() const {
  return AlignUp((2 * GetCheckpointSize()) + GetJournalSize() + (2 * GetTableSize(kMinUnitSize)),
                 kMaxUnitSize);
}

}  // namespace spindown
