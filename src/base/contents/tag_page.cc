#include "base/contents/tag_page.h"

#include <boost/container/static_vector.hpp>

#include <algorithm>
#include <cstring>

namespace spindown {

bool TagPage::CanStore(const TagPage* page, uint64_t offset, const Segment& segment) {
  if (segment.buffer || (offset | segment.length) % kSectorSize != 0) return false;
  if (page == nullptr || segment.is_zero()) return true;
  return segment.tag >> kTagSuffixBits == page->tag_prefix_ &&
         segment.position - offset == page->origin_;
}

TagPagePtr TagPage::Overwrite(const TagPage* page, uint64_t offset, const Segment& segment) {
  Run written{.tag_suffix = segment.tag,
              .first_sector = offset / kSectorSize,
              .end_sector = (offset + segment.length) / kSectorSize};
  // The runs in [first, last) overlap or adjoin the written one.
  const std::span<const Run> runs = page != nullptr ? page->runs() : std::span<const Run>();
  const auto first = std::ranges::partition_point(
      runs, [&](Run run) { return run.end_sector < written.first_sector; });
  const auto last = std::find_if(first, runs.end(),
                                 [&](Run run) { return run.first_sector > written.end_sector; });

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
  if (first != last)
    add_replacement({first->tag_suffix, first->first_sector, written.first_sector});
  if (!segment.is_zero()) add_replacement(written);
  if (first != last)
    add_replacement({last[-1].tag_suffix, written.end_sector, last[-1].end_sector});

  const size_t run_count = runs.size() - (last - first) + replacements.size();
  if (run_count == 0) return nullptr;
  auto* const result = ::new (::operator new(sizeof(TagPage) + (run_count * sizeof(Run))))
      TagPage(page != nullptr ? page->origin_ : segment.position - offset,
              page != nullptr ? page->tag_prefix_ : segment.tag >> kTagSuffixBits, run_count);
  Run* output = std::copy(runs.begin(), first, reinterpret_cast<Run*>(result + 1));
  for (const Run run : replacements) *output++ = run;
  std::copy(last, runs.end(), output);
  return result;
}

void TagPage::Read(ByteRange range, Payload& output) const {
  PrefetchRuns();
  uint64_t offset = range.offset;
  const auto first = std::ranges::partition_point(
      runs(), [&](Run run) { return run.end_sector * kSectorSize <= offset; });
  for (const Run run : std::span(first, runs().end())) {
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
  constexpr size_t kMaxLineCount = 16;
  const size_t stride = std::max(kRunsPerCacheLine, run_count_ / kMaxLineCount);
  for (size_t index = stride - 1; index < run_count_; index += stride) {
    __builtin_prefetch(&runs()[index]);
  }
  __builtin_prefetch(&runs().back());
}

bool TagPage::operator==(const TagPage& other) const {
  return origin_ == other.origin_ && tag_prefix_ == other.tag_prefix_ &&
         run_count_ == other.run_count_ &&
         std::memcmp(runs().data(), other.runs().data(), runs().size_bytes()) == 0;
}

}  // namespace spindown
