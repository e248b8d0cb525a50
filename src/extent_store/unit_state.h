#pragma once

#include <bit>
#include <cstdint>

#include "base/units.h"

namespace spindown {

// A set of the sectors of one unit, with sector 0 in the lowest bit.
using SectorMask = __uint128_t;

inline constexpr SectorMask kAllSectors = ~SectorMask{0};

// `range` is relative to the unit.
constexpr SectorMask MakeSectorMask(ByteRange range) {
  if (range.length == 0) return 0;
  return (kAllSectors >> (128 - (range.length / kSectorSize))) << (range.offset / kSectorSize);
}

// Calls `visit(range)` for each longest range of `mask`, relative to the unit, in offset order.
template <typename Visitor>
void VisitSectorRanges(SectorMask mask, Visitor visit) {
  const auto count_low_zeros = [](SectorMask bits) -> uint64_t {
    const auto low_bits = static_cast<uint64_t>(bits);
    return low_bits != 0 ? std::countr_zero(low_bits)
                         : 64 + std::countr_zero(static_cast<uint64_t>(bits >> 64U));
  };
  while (mask != 0) {
    const uint64_t first = count_low_zeros(mask);
    const ByteRange range{first * kSectorSize, count_low_zeros(~(mask >> first)) * kSectorSize};
    mask &= ~MakeSectorMask(range);
    visit(range);
  }
}

// Describes the contents of one unit. An unwritten unit reads as zeros, whatever the disk holds.
struct UnitState {
  SectorMask invalid_sectors = 0;  // Reads of these fail until they are written.
  uint32_t checksum = 0;           // Of the unit with zeros for `invalid_sectors`.
  bool is_written = false;

  bool is_partly_valid() const { return invalid_sectors != 0 && invalid_sectors != kAllSectors; }
  bool operator==(const UnitState&) const = default;
};

inline constexpr UnitState kDamagedUnit{.invalid_sectors = kAllSectors, .is_written = true};

// A table value describes a unit, except for the invalid sectors of a partly valid one.
inline constexpr uint32_t kUnwrittenValue = 0;
inline constexpr uint32_t kDamagedValue = UINT32_MAX;

constexpr uint32_t EncodeTableValue(const UnitState& state) {
  if (!state.is_written) return kUnwrittenValue;
  return state.invalid_sectors == kAllSectors ? kDamagedValue : state.checksum + 1;
}

constexpr UnitState DecodeTableValue(uint32_t value) {
  if (value == kUnwrittenValue) return {};
  return value == kDamagedValue ? kDamagedUnit
                                : UnitState{.checksum = value - 1, .is_written = true};
}

}  // namespace spindown
