#include "extent_store/local_home.h"

#include "base/byte_ranges.h"

namespace spindown {

ByteRanges LocalHome::MapStoredRange(ByteRange range) const {
  ByteRanges parts;
  if (stage != Stage::kReserved) MapRange(range, [&](ByteRange part) { parts.push_back(part); });
  return parts;
}

std::vector<ByteRange> LocalHome::MapToVolume(std::span<const ByteRange> device_ranges) const {
  std::vector<ByteRange> parts;
  uint64_t volume_offset = entry.run.offset;
  for (const ByteRange fragment : entry.fragments) {
    for (const ByteRange range : device_ranges) {
      if (!IsMapped(fragment) || !range.Overlaps(fragment)) continue;
      const ByteRange part = IntersectRanges(range, fragment);
      parts.push_back({volume_offset + (part.offset - fragment.offset), part.length});
    }
    volume_offset += fragment.length;
  }
  std::ranges::sort(parts);
  std::vector<ByteRange> volume_ranges;
  for (const ByteRange part : parts) AppendMerged(volume_ranges, part);
  return volume_ranges;
}

}  // namespace spindown
