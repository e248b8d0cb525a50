#include "runtime/virtual/sparse_contents.h"

#include <algorithm>

namespace spindown {

void SparseContents::Write(uint64_t offset, const Payload& data) {
  Discard({offset, data.size()});
  for (const Segment& segment : data.segments()) {
    offset += segment.length;
    if (!segment.is_zero()) segments_.emplace(offset, segment);
  }
}

void SparseContents::Read(ByteRange range, Payload& output) const {
  uint64_t offset = range.offset;
  for (auto entry = segments_.upper_bound(offset); entry != segments_.end(); ++entry) {
    const uint64_t start = entry->first - entry->second.length;
    if (start >= range.end()) break;
    const uint64_t overlap_start = std::max(start, offset);
    output.Append(Segment{.length = overlap_start - offset});
    offset = std::min(entry->first, range.end());
    output.Append(entry->second.Slice(overlap_start - start, offset - overlap_start));
  }
  output.Append(Segment{.length = range.end() - offset});
}

void SparseContents::Discard(ByteRange range) {
  SplitAt(range.offset);
  SplitAt(range.end());
  segments_.erase(segments_.upper_bound(range.offset), segments_.upper_bound(range.end()));
}

std::vector<ByteRange> SparseContents::ListStoredRanges() const {
  std::vector<ByteRange> ranges;
  for (const auto& [end, segment] : segments_) {
    ranges.push_back({end - segment.length, segment.length});
  }
  return ranges;
}

void SparseContents::SplitAt(uint64_t offset) {
  const auto entry = segments_.upper_bound(offset);
  if (entry == segments_.end() || entry->first - entry->second.length >= offset) return;
  const uint64_t tail_length = entry->first - offset;
  Segment head = entry->second.Slice(0, entry->second.length - tail_length);
  entry->second = entry->second.Slice(head.length, tail_length);
  segments_.emplace(offset, std::move(head));
}

}  // namespace spindown
