#include "manager/allocation_map.h"

#include <algorithm>
#include <utility>

#include "manager/byte_ranges.h"

namespace spindown::manager {

void AllocationMap::MarkWritten(ByteRange range) {
  const auto next = std::ranges::upper_bound(ranges_, range.offset, {}, &ByteRange::end);
  if (next != ranges_.end() && next->Contains(range)) return;

  range = AlignOutward(range, granularity_);
  const auto first = std::ranges::lower_bound(ranges_, range.offset, {}, &ByteRange::end);
  const auto last = std::ranges::upper_bound(ranges_, range.end(), {}, &ByteRange::offset);
  if (first != last) {
    range = MakeRange(std::min(range.offset, first->offset),
                      std::max(range.end(), std::prev(last)->end()));
  }
  ranges_.insert(ranges_.erase(first, last), range);
  BoundRangeCount();
}

void AllocationMap::MarkZeroed(ByteRange range) {
  const uint64_t begin = AlignUp(range.offset, granularity_);
  const uint64_t end = AlignDown(range.end(), granularity_);
  if (begin >= end) return;
  const auto first = std::ranges::upper_bound(ranges_, begin, {}, &ByteRange::end);
  const auto last = std::ranges::lower_bound(ranges_, end, {}, &ByteRange::offset);
  if (first == last) return;

  const ByteRange erased = MakeRange(first->offset, std::prev(last)->end());
  auto position = ranges_.erase(first, last);
  if (erased.end() > end) position = ranges_.insert(position, MakeRange(end, erased.end()));
  if (erased.offset < begin) ranges_.insert(position, MakeRange(erased.offset, begin));
  BoundRangeCount();
}

absl::InlinedVector<ByteRange, 1> AllocationMap::FindAllocated(ByteRange range) const {
  absl::InlinedVector<ByteRange, 1> allocated;
  for (auto next = std::ranges::upper_bound(ranges_, range.offset, {}, &ByteRange::end);
       next != ranges_.end() && next->offset < range.end(); ++next) {
    allocated.push_back(IntersectRanges(*next, range));
  }
  return allocated;
}

void AllocationMap::BoundRangeCount() {
  while (ranges_.size() > kMaxRangeCount) {
    granularity_ *= 2;
    for (const ByteRange range : std::exchange(ranges_, {})) {
      AppendMerged(ranges_, AlignOutward(range, granularity_));
    }
  }
}

}  // namespace spindown::manager
