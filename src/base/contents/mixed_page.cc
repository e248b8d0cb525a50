#include "base/contents/mixed_page.h"

#include <algorithm>

namespace spindown {

template <typename Source>
void MixedPage::IntervalList<Source>::Write(Interval interval) {
  auto first = intervals.begin() + FindIndex(interval.offset);
  if (first != intervals.end() && first->offset < interval.offset) {
    if (first->end > interval.end) first = intervals.insert(first, *first);
    first->end = interval.offset;
    ++first;
  }
  const auto last = std::find_if(first, intervals.end(),
                                 [&](const Interval& other) { return other.end > interval.end; });
  if (last != intervals.end() && last->offset < interval.end) {
    last->position += interval.end - last->offset;
    last->offset = interval.end;
  }
  const auto successor = intervals.erase(first, last);
  if (interval.source) intervals.insert(successor, std::move(interval));
}

template <typename Source>
size_t MixedPage::IntervalList<Source>::FindIndex(uint64_t offset) const {
  if (intervals.empty() || intervals.back().end <= offset) return intervals.size();
  size_t low = EstimateIndex(offset);
  size_t high = low;
  for (size_t step = 2; low > 0 && intervals[low].end > offset; step *= 2) {
    low -= std::min(low, step);
  }
  for (size_t step = 2; intervals[high].end <= offset; step *= 2) {
    high = std::min(high + step, intervals.size() - 1);
  }
  return std::ranges::upper_bound(&intervals[low], &intervals[high], offset, {}, &Interval::end) -
         intervals.data();
}

template <typename Source>
void MixedPage::IntervalList<Source>::VisitRange(ByteRange range, auto visit_interval,
                                                 auto visit_gap) const {
  uint64_t offset = range.offset;
  for (const Interval& interval : std::span(intervals).subspan(FindIndex(offset))) {
    if (interval.offset >= range.end()) break;
    const uint64_t start = std::max<uint64_t>(interval.offset, offset);
    if (start > offset) visit_gap(ByteRange{offset, start - offset});
    offset = std::min<uint64_t>(interval.end, range.end());
    visit_interval(interval.source, interval.position + (start - interval.offset), offset - start);
  }
  if (offset < range.end()) visit_gap(ByteRange{offset, range.end() - offset});
}

void MixedPage::Write(uint64_t offset, const Segment& segment) {
  const auto start = static_cast<uint32_t>(offset);
  const auto end = static_cast<uint32_t>(offset + segment.length);
  tags_.Write({start, end, segment.tag, segment.position});
  bytes_.Write({start, end, segment.buffer, segment.position});
}

void MixedPage::Read(ByteRange range, Payload& output) const {
  const auto append_tag = [&](uint64_t tag, uint64_t position, uint64_t length) {
    output.Append(Segment{.tag = tag, .position = position, .length = length});
  };
  const auto append_bytes = [&](const BufferPtr& buffer, uint64_t position, uint64_t length) {
    output.Append(Segment{.buffer = buffer, .position = position, .length = length});
  };
  const auto append_zeros = [&](ByteRange gap) { output.Append(Segment{.length = gap.length}); };
  tags_.VisitRange(range, append_tag,
                   [&](ByteRange gap) { bytes_.VisitRange(gap, append_bytes, append_zeros); });
}

void MixedPage::RetainTags(ByteRange range, absl::FunctionRef<bool(uint64_t)> should_retain) {
  const auto is_in_range = [&](const auto& interval) {
    return interval.offset >= range.offset && interval.end <= range.end();
  };
  std::erase_if(bytes_.intervals, is_in_range);
  std::erase_if(tags_.intervals, [&](const auto& interval) {
    return is_in_range(interval) && !should_retain(interval.source);
  });
  ShrinkToFit();
}

void MixedPage::ShrinkToFit() {
  tags_.intervals.shrink_to_fit();
  bytes_.intervals.shrink_to_fit();
}

}  // namespace spindown
