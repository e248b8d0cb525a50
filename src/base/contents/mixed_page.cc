#include "base/contents/mixed_page.h"

#include <algorithm>

namespace spindown {

template <typename Source>
void MixedPage::RunList<Source>::Write(Run run) {
  auto first = runs.begin() + FindIndex(run.offset);
  if (first != runs.end() && first->offset < run.offset) {
    if (first->end > run.end) first = runs.insert(first, *first);
    first->end = run.offset;
    ++first;
  }
  const auto last =
      std::find_if(first, runs.end(), [&](const Run& other) { return other.end > run.end; });
  if (last != runs.end() && last->offset < run.end) {
    last->position += run.end - last->offset;
    last->offset = run.end;
  }
  const auto successor = runs.erase(first, last);
  if (run.source) runs.insert(successor, std::move(run));
}

template <typename Source>
size_t MixedPage::RunList<Source>::FindIndex(uint64_t offset) const {
  if (runs.empty() || runs.back().end <= offset) return runs.size();
  size_t low = EstimateIndex(offset);
  size_t high = low;
  for (size_t step = 2; low > 0 && runs[low].end > offset; step *= 2) low -= std::min(low, step);
  for (size_t step = 2; runs[high].end <= offset; step *= 2) {
    high = std::min(high + step, runs.size() - 1);
  }
  return std::ranges::upper_bound(&runs[low], &runs[high], offset, {}, &Run::end) - runs.data();
}

template <typename Source>
void MixedPage::RunList<Source>::VisitRange(ByteRange range, auto visit_run, auto visit_gap) const {
  uint64_t offset = range.offset;
  for (const Run& run : std::span(runs).subspan(FindIndex(offset))) {
    if (run.offset >= range.end()) break;
    const uint64_t start = std::max<uint64_t>(run.offset, offset);
    if (start > offset) visit_gap(ByteRange{offset, start - offset});
    offset = std::min<uint64_t>(run.end, range.end());
    visit_run(run.source, run.position + (start - run.offset), offset - start);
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
  const auto is_in_range = [&](const auto& run) {
    return run.offset >= range.offset && run.end <= range.end();
  };
  std::erase_if(bytes_.runs, is_in_range);
  std::erase_if(tags_.runs,
                [&](const auto& run) { return is_in_range(run) && !should_retain(run.source); });
  ShrinkToFit();
}

void MixedPage::ShrinkToFit() {
  tags_.runs.shrink_to_fit();
  bytes_.runs.shrink_to_fit();
}

}  // namespace spindown
