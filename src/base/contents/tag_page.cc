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
  Run written{.tag_suffix = segment.tag,
              .first_sector = offset / kSectorSize,
              .end_sector = (offset + segment.length) / kSectorSize};
  // The runs in [first, last) overlap or adjoin the written one.
  const std::span<const Run> runs = page->runs();
  PrefetchSortedArray(runs.data(), runs.size_bytes());
  const auto first = runs.begin() + FindPartitionPoint(runs.size(), [&](size_t index) {
                       return runs[index].end_sector < written.first_sector;
                     });
  const auto last = std::find_if(first, runs.end(),
                                 [&](Run run) { return run.first_sector > written.end_sector; });
  if (first == last && segment.is_zero() && !runs.empty()) return;

  boost::container::static_vector<Run, 3> replacements;
  const auto add_replacement = [&](Run run) {
    if (run.first_sector >= run.end_sector) return;
    if (!replacements.empty() && replacements.back().tag_suffix == run.tag_suffix &&
        replacements.back().end_sector == run.first_sector) {
      replacements.back().end_sector = run.end_sector;
    } else {
      replacements.push_back(run);
    }
  };
  if (first != last) {
    add_replacement({first->tag_suffix, first->first_sector, written.first_sector});
  }
  if (!segment.is_zero()) add_replacement(written);
  if (first != last) {
    add_replacement({last[-1].tag_suffix, written.end_sector, last[-1].end_sector});
  }

  ReplaceRuns(page, first - runs.begin(), last - first, {replacements.data(), replacements.size()});
  if (page->run_count_ == 0) page = nullptr;
}

void TagPage::ReplaceRuns(TagPagePtr& page, size_t index, size_t count,
                          std::span<const Run> replacements) {
  const std::span<const Run> old_runs = page->runs();
  const size_t run_count = old_runs.size() - count + replacements.size();
  TagPagePtr old_page;
  if (page->is_shared() || GetAllocationSize(run_count) != GetAllocationSize(old_runs.size())) {
    old_page = std::exchange(page, Allocate(page->origin_, page->tag_prefix_, run_count));
    std::ranges::copy(old_runs.first(index), page->mutable_runs());
  }
  Run* const replaced = page->mutable_runs() + index;
  const std::span<const Run> tail = old_runs.subspan(index + count);
  if (tail.data() != replaced + replacements.size()) {
    std::memmove(replaced + replacements.size(), tail.data(), tail.size_bytes());
  }
  std::ranges::copy(replacements, replaced);
  page->run_count_ = run_count;
}

void TagPage::Read(ByteRange range, Payload& output) const {
  PrefetchRuns();
  uint64_t offset = range.offset;
  const size_t first_index = FindPartitionPoint(
      run_count_, [&](size_t index) { return runs()[index].end_sector * kSectorSize <= offset; });
  for (const Run run : runs().subspan(first_index)) {
    const uint64_t start = std::max(run.first_sector * kSectorSize, offset);
    if (start >= range.end()) break;
    output.Append(Segment{.length = start - offset});
    offset = std::min(run.end_sector * kSectorSize, range.end());
    output.Append(Segment{.tag = (uint64_t{tag_prefix_} << kTagSuffixBits) | run.tag_suffix,
                          .position = origin_ + start,
                          .length = offset - start});
  }
  output.Append(Segment{.length = range.end() - offset});
}

void TagPage::PrefetchRuns() const {
  constexpr size_t kRunsPerCacheLine = 8;
  constexpr size_t kMaxLineCount = 12;
  const size_t stride = std::max(kRunsPerCacheLine, run_count_ / kMaxLineCount);
  for (size_t index = stride - 1; index < run_count_; index += stride) {
    PrefetchOnce(&runs()[index]);
  }
  PrefetchOnce(&runs().back());
}

bool TagPage::operator==(const TagPage& other) const {
  return origin_ == other.origin_ && tag_prefix_ == other.tag_prefix_ &&
         run_count_ == other.run_count_ &&
         std::memcmp(runs().data(), other.runs().data(), runs().size_bytes()) == 0;
}

}  // namespace spindown
