#pragma once

#include <cstdint>
#include <vector>

namespace spindown {

// A stored set of IDs, whose size grows only with the number of gaps.
struct IdRanges {
  struct Range {
    uint32_t first = 0;
    uint32_t last = 0;  // Inclusive.
    bool operator==(const Range&) const = default;
  };

  bool Contains(uint32_t id) const;
  void Insert(Range range);

  std::vector<Range> ranges;  // Sorted, and neither overlapping nor adjacent.
};

}  // namespace spindown
