#include "base/contents/tag_page.h"

#include <boost/container/static_vector.hpp>

#include <algorithm>
#include <cstring>

#include "base/binary_search.h"

namespace spindown {

bool TagPage::CanStore(const TagPage* page, uint64_t offset, const Segment& segment) {
  if (segment.buffer || (offset | segment.length) % kSectorSize != 0) return false;
  if (page == nullptr || segment.is_zero()) return true;
  return segment.tag >> kTagSuffixBits == page->tag_prefix_ &&
         segment.position - offset == page->origin_;
}

void TagPage::Write(TagPagePtr& page, uint64_t offset, const Segment& segment) {
  if (!page) page = Allocate(segment.position - offset, segment.tag >> kTagSuffixBits, 0);
  Interval written{.tag_suffix = segment.tag,
                   .first_sector = offset / kSectorSize,
                   .end_sector = (offset + segment.length) / kSectorSize};
  // The intervals in [first, last) overlap or adjoin the written one.
  const std::span<const Interval> intervals = page->intervals();
  PrefetchSortedArray(intervals.data(), intervals.size_bytes());
  const auto first = intervals.begin() + FindPartitionPoint(intervals.size(), [&](size_t index) {
                       return intervals[index].end_sector < written.first_sector;
                     });
  const auto last = std::find_if(first, intervals.end(), [&](Interval interval) {
    return interval.first_sector > written.end_sector;
  });
  if (first == last && segment.is_zero() && !intervals.empty()) return;

  boost::container::static_vector<Interval, 3> replacements;
  const auto add_replacement = [&](Interval interval) {
    if (interval.first_sector >= interval.end_sector) return;
    if (!replacements.empty() && replacements.back().tag_suffix == interval.tag_suffix &&
        replacements.back().end_sector == interval.first_sector) {
      replacements.back().end_sector = interval.end_sector;
    } else {
      replacements.push_back(interval);
    }
  };
  if (first != last) {
    add_replacement({first->tag_suffix, first->first_sector, written.first_sector});
  }
  if (!segment.is_zero()) add_replacement(written);
  if (first != last) {
    add_replacement({last[-1].tag_suffix, written.end_sector, last[-1].end_sector});
  }

  ReplaceIntervals(page, first - intervals.begin(), last - first,
                   {replacements.data(), replacements.size()});
  if (page->interval_count_ == 0) page = nullptr;
}

void TagPage::ReplaceIntervals(TagPagePtr& page, size_t index, size_t count,
                               std::span<const Interval> replacements) {
  const std::span<const Interval> old_intervals = page->intervals();
  const size_t interval_count = old_intervals.size() - count + replacements.size();
  TagPagePtr old_page;
  if (page->is_shared() ||
      GetAllocationSize(interval_count) != GetAllocationSize(old_intervals.size())) {
    old_page = std::exchange(page, Allocate(page->origin_, page->tag_prefix_, interval_count));
    std::ranges::copy(old_intervals.first(index), page->mutable_intervals());
  }
  Interval* const replaced = page->mutable_intervals() + index;
  const std::span<const Interval> tail = old_intervals.subspan(index + count);
  if (tail.data() != replaced + replacements.size()) {
    std::memmove(replaced + replacements.size(), tail.data(), tail.size_bytes());
  }
  std::ranges::copy(replacements, replaced);
  page->interval_count_ = interval_count;
}

void TagPage::Read(ByteRange range, Payload& output) const {
  PrefetchIntervals();
  uint64_t offset = range.offset;
  const size_t first_index = FindPartitionPoint(interval_count_, [&](size_t index) {
    return intervals()[index].end_sector * kSectorSize <= offset;
  });
  for (const Interval interval : intervals().subspan(first_index)) {
    const uint64_t start = std::max(interval.first_sector * kSectorSize, offset);
    if (start >= range.end()) break;
    output.Append(Segment{.length = start - offset});
    offset = std::min(interval.end_sector * kSectorSize, range.end());
    output.Append(Segment{.tag = (uint64_t{tag_prefix_} << kTagSuffixBits) | interval.tag_suffix,
                          .position = origin_ + start,
                          .length = offset - start});
  }
  output.Append(Segment{.length = range.end() - offset});
}

void TagPage::PrefetchIntervals() const {
  constexpr size_t kIntervalsPerCacheLine = 8;
  constexpr size_t kMaxLineCount = 12;
  const size_t stride = std::max(kIntervalsPerCacheLine, interval_count_ / kMaxLineCount);
  for (size_t index = stride - 1; index < interval_count_; index += stride) {
    PrefetchOnce(&intervals()[index]);
  }
  PrefetchOnce(&intervals().back());
}

bool TagPage::operator==(const TagPage& other) const {
  return origin_ == other.origin_ && tag_prefix_ == other.tag_prefix_ &&
         interval_count_ == other.interval_count_ &&
         std::memcmp(intervals().data(), other.intervals().data(), intervals().size_bytes()) == 0;
}

}  // namespace spindown
