#pragma once

#include <algorithm>
#include <cstdint>

#include "base/units.h"

namespace spindown {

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

// Returns the part of `range` before the first multiple of `alignment` above its offset.
constexpr ByteRange GetAlignedPrefix(ByteRange range, uint64_t alignment) {
  return {range.offset, std::min(range.length, alignment - (range.offset % alignment))};
}

// Splits `range` at the multiples of `alignment`, and calls `visit(part)` in offset order.
template <typename Visitor>
void VisitAlignedParts(ByteRange range, uint64_t alignment, Visitor visit) {
  for (ByteRange part = GetAlignedPrefix(range, alignment); part.length > 0;
       part = {part.end(), std::min(alignment, range.end() - part.end())}) {
    visit(part);
  }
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

}  // namespace spindown
