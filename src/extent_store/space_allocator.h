#pragma once

#include <map>
#include <vector>

#include "base/units.h"

namespace spindown {

// Tracks the free ranges of a disk.
class SpaceAllocator {
 public:
  explicit SpaceAllocator(ByteRange space) { Free(space); }

  // Returns as few ranges as possible with a total length of `size`, or none if less is free.
  std::vector<ByteRange> Allocate(uint64_t size);
  // Marks `range` as used. Returns false, without a change, unless all of it is free.
  bool Reserve(ByteRange range);
  // Requires a used `range`.
  void Free(ByteRange range);

 private:
  ByteRange FindFragment(uint64_t size) const;

  std::map<uint64_t, uint64_t> free_lengths_;  // By offset. No two ranges are adjacent.
  uint64_t free_size_ = 0;
};

}  // namespace spindown
