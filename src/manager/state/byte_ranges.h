#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/units.h"

namespace spindown::manager {

constexpr ByteRange MakeRange(uint64_t begin_offset, uint64_t end_offset) {
  return {begin_offset, end_offset - begin_offset};
}

// Requires overlapping ranges.
constexpr ByteRange IntersectRanges(ByteRange first, ByteRange second) {
  return MakeRange(std::max(first.offset, second.offset), std::min(first.end(), second.end()));
}

constexpr ByteRange AlignOutward(ByteRange range, uint64_t alignment) {
  return MakeRange(AlignDown(range.offset, alignment), AlignUp(range.end(), alignment));
}

// Splits at a sector boundary. The first half of a single sector is empty.
constexpr std::array<ByteRange, 2> SplitInHalves(ByteRange range) {
  const uint64_t middle = range.offset + AlignDown(range.length / 2, kSectorSize);
  return {MakeRange(range.offset, middle), MakeRange(middle, range.end())};
}

// Appends `range` to `ranges`, which are sorted by offset, and merges it with the last element if
// they overlap or are adjacent.
template <typename Container>
void AppendMerged(Container& ranges, ByteRange range) {
  if (ranges.empty() || ranges.back().end() < range.offset) {
    ranges.push_back(range);
  } else {
    ranges.back() = MakeRange(ranges.back().offset, std::max(ranges.back().end(), range.end()));
  }
}

}  // namespace spindown::manager
