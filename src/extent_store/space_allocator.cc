#include "extent_store/space_allocator.h"

namespace spindown {

std::vector<ByteRange> SpaceAllocator::Allocate(uint64_t size) {
  std::vector<ByteRange> fragments;
  if (size > free_size_) return fragments;
  for (; size > 0; size -= fragments.back().length) {
    Reserve(fragments.emplace_back(FindFragment(size)));
  }
  return fragments;
}

bool SpaceAllocator::Reserve(ByteRange range) {
  auto entry = free_lengths_.upper_bound(range.offset);
  if (entry == free_lengths_.begin()) return false;
  --entry;
  const ByteRange free{entry->first, entry->second};
  if (!free.Contains(range)) return false;
  free_lengths_.erase(entry);
  if (free.offset < range.offset) free_lengths_[free.offset] = range.offset - free.offset;
  if (range.end() < free.end()) free_lengths_[range.end()] = free.end() - range.end();
  free_size_ -= range.length;
  return true;
}

void SpaceAllocator::Free(ByteRange range) {
  free_size_ += range.length;
  if (const auto next = free_lengths_.extract(range.end())) range.length += next.mapped();
  if (auto previous = free_lengths_.lower_bound(range.offset); previous != free_lengths_.begin()) {
    --previous;
    if (previous->first + previous->second == range.offset) {
      previous->second += range.length;
      return;
    }
  }
  free_lengths_[range.offset] = range.length;
}

// Returns the first `size` contiguous free bytes, or else the longest free range.
ByteRange SpaceAllocator::FindFragment(uint64_t size) const {
  ByteRange longest;
  for (const auto& [offset, length] : free_lengths_) {
    if (length >= size) return {offset, size};
    if (length > longest.length) longest = {offset, length};
  }
  return longest;
}

}  // namespace spindown
