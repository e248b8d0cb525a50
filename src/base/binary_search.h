#pragma once

// Binary search of short arrays that are usually not in the processor's cache.

#include <algorithm>
#include <cstddef>

#include "base/prefetch.h"

namespace spindown {

// Overlaps the cache misses of the first three steps of a search in `size` bytes.
inline void PrefetchSortedArray(const void* address, size_t size) {
  const size_t stride = std::max(kCacheLineSize, size / 8);
  for (size_t offset = 0; offset < size; offset += stride) {
    __builtin_prefetch(static_cast<const char*>(address) + offset);
  }
}

// Returns the first position below `count` for which `is_before` is false, or else `count`. Unlike
// std::partition_point, it does not branch on the elements.
template <typename Predicate>
size_t FindPartitionPoint(size_t count, Predicate is_before) {
  if (count == 0) return 0;
  size_t begin = 0;
  for (; count > 1; count -= count / 2) {
    const size_t middle = begin + (count / 2);
    begin = __builtin_unpredictable(is_before(middle)) ? middle : begin;
  }
  return begin + (is_before(begin) ? 1 : 0);
}

}  // namespace spindown
