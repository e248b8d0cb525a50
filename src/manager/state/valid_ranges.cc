#include "manager/state/valid_ranges.h"

#include "base/byte_ranges.h"

namespace spindown::manager {

ValidRanges::ValidRanges(const Replacement& replacement, ByteRange window,
                         const ListHomeDataResponse& response)
    : written_ranges(response.written_ranges), unit_size(response.unit_size) {
  for (const ByteRange range : replacement.absent_ranges) written_ranges.Erase(range);
  ranges = written_ranges;
  for (const ByteRange range : RangeSet(replacement.zeroed_ranges).FindPresent(window)) {
    ranges.Insert(range);
  }
}

std::vector<ByteRange> ValidRanges::FindMissingUnits(
    std::span<const ByteRange> needed_ranges) const {
  std::vector<ByteRange> missing_ranges;
  for (const ByteRange range : needed_ranges) {
    for (const ByteRange part : ranges.FindAbsent(AlignOutward(range, unit_size))) {
      AppendMerged(missing_ranges, part);
    }
  }
  return missing_ranges;
}

}  // namespace spindown::manager
