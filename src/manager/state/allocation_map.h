#pragma once

#include <cstdint>
#include <vector>

#include "manager/state/range_set.h"

namespace spindown::manager {

// A superset of the ranges of a volume that do not read as zeros. Its granularity starts at one
// extent and becomes coarser as needed to bound the size of the VolumeState.
class AllocationMap {
 public:
  static constexpr size_t kMaxRangeCount = 2048;

  // `ranges` are sorted and disjoint.
  explicit AllocationMap(uint64_t extent_size, std::vector<ByteRange> ranges = {})
      : granularity_(extent_size), allocated_(std::move(ranges)) {}

  const std::vector<ByteRange>& ranges() const { return allocated_.ranges(); }

  void MarkWritten(ByteRange range);
  void MarkZeroed(ByteRange range);
  // Returns the allocated parts of `range` in offset order.
  RangeSet::Ranges FindAllocated(ByteRange range) const { return allocated_.FindPresent(range); }

 private:
  void BoundRangeCount();

  uint64_t granularity_;
  RangeSet allocated_;
};

}  // namespace spindown::manager
