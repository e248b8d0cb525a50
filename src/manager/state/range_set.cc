#include "manager/state/range_set.h"

#include <algorithm>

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

}  // namespace spindown::manager
