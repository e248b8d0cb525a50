#include "manager/state/range_set.h"

#include <algorithm>
#include <iterator>

#include "manager/state/byte_ranges.h"

namespace spindown::manager {

void RangeSet::Insert(ByteRange range) {
  const auto first = std::ranges::lower_bound(ranges_, range.offset, {}, &ByteRange::end);
  const auto last = std::ranges::upper_bound(ranges_, range.end(), {}, &ByteRange::offset);
  if (first != last) {
    range = MakeRange(std::min(range.offset, first->offset),
                      std::max(range.end(), std::prev(last)->end()));
  }
  ranges_.insert(ranges_.erase(first, last), range);
}

void RangeSet::Erase(ByteRange range) {
  const auto first = std::ranges::upper_bound(ranges_, range.offset, {}, &ByteRange::end);
  const auto last = std::ranges::lower_bound(ranges_, range.end(), {}, &ByteRange::offset);
  if (first == last) return;
  const ByteRange old = MakeRange(first->offset, std::prev(last)->end());
  auto position = ranges_.erase(first, last);
  if (old.end() > range.end()) {
    position = ranges_.insert(position, MakeRange(range.end(), old.end()));
  }
  if (old.offset < range.offset) ranges_.insert(position, MakeRange(old.offset, range.offset));
}

bool RangeSet::Contains(ByteRange range) const {
  const auto next = std::ranges::upper_bound(ranges_, range.offset, {}, &ByteRange::end);
  return next != ranges_.end() && next->Contains(range);
}

uint64_t RangeSet::FindFirstAbsent(uint64_t offset) const {
  const auto next = std::ranges::upper_bound(ranges_, offset, {}, &ByteRange::end);
  return next != ranges_.end() && next->offset <= offset ? next->end() : offset;
}

RangeSet::Ranges RangeSet::FindPresent(ByteRange range) const {
  Ranges present;
  for (auto next = std::ranges::upper_bound(ranges_, range.offset, {}, &ByteRange::end);
       next != ranges_.end() && next->offset < range.end(); ++next) {
    present.push_back(IntersectRanges(*next, range));
  }
  return present;
}

RangeSet::Ranges RangeSet::FindAbsent(ByteRange range) const {
  Ranges absent;
  uint64_t offset = range.offset;
  for (const ByteRange present : FindPresent(range)) {
    if (offset < present.offset) absent.push_back(MakeRange(offset, present.offset));
    offset = present.end();
  }
  if (offset < range.end()) absent.push_back(MakeRange(offset, range.end()));
  return absent;
}

ByteRange RangeSet::GetUniformPrefix(ByteRange range) const {
  const auto next = std::ranges::upper_bound(ranges_, range.offset, {}, &ByteRange::end);
  if (next == ranges_.end()) return range;
  const uint64_t boundary = next->offset <= range.offset ? next->end() : next->offset;
  return MakeRange(range.offset, std::min(boundary, range.end()));
}

RangeSet RangeSet::Unite(const RangeSet& other) const {
  std::vector<ByteRange> sorted;
  std::ranges::merge(ranges_, other.ranges_, std::back_inserter(sorted));
  RangeSet result;
  for (const ByteRange range : sorted) AppendMerged(result.ranges_, range);
  return result;
}

RangeSet RangeSet::Intersect(const RangeSet& other) const {
  RangeSet result;
  for (const ByteRange range : ranges_) {
    std::ranges::copy(other.FindPresent(range), std::back_inserter(result.ranges_));
  }
  return result;
}

RangeSet RangeSet::Subtract(const RangeSet& other) const {
  RangeSet result;
  for (const ByteRange range : ranges_) {
    std::ranges::copy(other.FindAbsent(range), std::back_inserter(result.ranges_));
  }
  return result;
}

uint64_t RangeSet::SumLengths() const {
  uint64_t size = 0;
  for (const ByteRange range : ranges_) size += range.length;
  return size;
}

}  // namespace spindown::manager
