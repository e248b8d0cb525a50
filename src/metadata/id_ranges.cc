#include "metadata/id_ranges.h"

#include <algorithm>

namespace spindown {

bool IdRanges::Contains(uint32_t id) const {
  const auto range = std::ranges::lower_bound(ranges, id, {}, &Range::last);
  return range != ranges.end() && range->first <= id;
}

void IdRanges::Insert(Range range) {
  std::erase_if(ranges, [&](const Range& other) {
    if (other.first > uint64_t{range.last} + 1 || range.first > uint64_t{other.last} + 1) {
      return false;
    }
    range = {std::min(range.first, other.first), std::max(range.last, other.last)};
    return true;
  });
  ranges.insert(std::ranges::lower_bound(ranges, range.first, {}, &Range::first), range);
}

}  // namespace spindown
