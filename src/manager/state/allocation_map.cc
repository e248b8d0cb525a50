#include "manager/state/allocation_map.h"

#include <utility>

#include "manager/state/byte_ranges.h"

namespace spindown::manager {

void AllocationMap::MarkWritten(ByteRange range) {
  if (allocated_.Contains(range)) return;
  allocated_.Insert(AlignOutward(range, granularity_));
  BoundRangeCount();
}

void AllocationMap::MarkZeroed(ByteRange range) {
  const uint64_t begin = AlignUp(range.offset, granularity_);
  const uint64_t end = AlignDown(range.end(), granularity_);
  if (begin >= end) return;
  allocated_.Erase(MakeRange(begin, end));
  BoundRangeCount();
}

void AllocationMap::BoundRangeCount() {
  while (ranges().size() > kMaxRangeCount) {
    granularity_ *= 2;
    std::vector<ByteRange> coarse_ranges;
    for (const ByteRange range : ranges()) {
      AppendMerged(coarse_ranges, AlignOutward(range, granularity_));
    }
    allocated_ = RangeSet(std::move(coarse_ranges));
  }
}

}  // namespace spindown::manager
