#include "manager/state/redirect_map.h"

#include <array>
#include <utility>

namespace spindown::manager {
namespace {

constexpr size_t kLeafCapacity = 64;
// An assignment inside an existing entry adds two entries.
constexpr size_t kMaxLeafSize = kLeafCapacity - 2;

}  // namespace

uint64_t RedirectMap::GetMemorySize() const {
  constexpr uint64_t kLeafOverhead = 64;
  return (capacity_ * sizeof(Redirect)) + ((leaves_.size() - 1) * kLeafOverhead);
}

RedirectMap::Parts RedirectMap::FindNewerParts(const Redirect& record) const {
  Parts parts;
  uint64_t offset = record.offset;
  VisitRange(record.range(), [&](const Redirect& entry) {
    if (entry.version < record.version) return true;
    if (offset < entry.offset) parts.push_back(record.Clip(offset, entry.offset));
    offset = entry.end();
    return true;
  });
  if (offset < record.end()) parts.push_back(record.Clip(offset, record.end()));
  return parts;
}

RedirectMap::Parts RedirectMap::FindLiveParts(const Redirect& copy) const {
  Parts parts;
  VisitRange(copy.range(), [&](const Redirect& entry) {
    if (entry.version == copy.version) parts.push_back(copy.Clip(entry.offset, entry.end()));
    return true;
  });
  return parts;
}

void RedirectMap::Prefetch(uint64_t offset) const {
  PrefetchEntries(leaves_.upper_bound(offset)->second);
}

void RedirectMap::PrefetchEntries(const Leaf& leaf) {
  constexpr size_t kEntriesPerCacheLine = 2;
  for (size_t index = 0; index < leaf.size(); index += kEntriesPerCacheLine) {
    __builtin_prefetch(&leaf[index], 0, 0);
  }
}

void RedirectMap::EraseThrough(std::span<const Floor> floors) {
  absl::btree_map<uint64_t, Leaf> packed_leaves;
  Leaf packed;
  entry_count_ = 0;
  data_size_ = 0;
  auto floor = floors.begin();
  for (const auto& [leaf_end, leaf] : leaves_) {
    for (const Redirect& entry : leaf) {
      for (uint64_t offset = entry.offset; offset < entry.end(); offset = floor->end_offset) {
        while (floor->end_offset <= offset) ++floor;
        if (entry.version <= floor->version) continue;
        if (packed.size() == kLeafCapacity / 2) {
          packed_leaves.emplace_hint(packed_leaves.end(), offset, packed);
          packed.clear();
        }
        packed.push_back(entry.Clip(offset, floor->end_offset));
        ++entry_count_;
        data_size_ += packed.back().data_size();
      }
    }
  }
  capacity_ = entry_count_ - packed.size() + packed.capacity();
  packed_leaves.emplace(UINT64_MAX, std::move(packed));
  leaves_ = std::move(packed_leaves);
}

RedirectMap::Leaf::const_iterator RedirectMap::FindFirstEndingAfter(const Leaf& leaf,
                                                                    uint64_t offset) {
  // Unlike those of a binary search, the cache misses of these independent loads overlap.
  constexpr size_t kStride = 8;
  size_t index = 0;
  for (size_t probe = kStride - 1; probe < leaf.size(); probe += kStride) {
    index += leaf[probe].end() <= offset ? kStride : 0;
  }
  while (index < leaf.size() && leaf[index].end() <= offset) ++index;
  return leaf.begin() + index;
}

void RedirectMap::ReplaceEntries(Leaf& leaf, size_t index, size_t count, const Redirect& entry) {
  std::array<Redirect, 3> replacements;
  size_t new_count = 0;
  if (count > 0 && leaf[index].offset < entry.offset) {
    replacements[new_count++] = leaf[index].Clip(0, entry.offset);
  }
  replacements[new_count++] = entry;
  if (count > 0 && leaf[index + count - 1].end() > entry.end()) {
    replacements[new_count++] = leaf[index + count - 1].Clip(entry.end(), UINT64_MAX);
  }

  const auto first = leaf.begin() + index;
  if (new_count > count) {
    capacity_ -= leaf.capacity();
    leaf.insert(first, new_count - count, entry);
    capacity_ += leaf.capacity();
  } else {
    leaf.erase(first + new_count, first + count);
  }
  std::copy_n(replacements.begin(), new_count, leaf.begin() + index);
  entry_count_ = entry_count_ + new_count - count;
  data_size_ += entry.data_size();
  if (leaf.size() > kMaxLeafSize) SplitLeaf(leaf);
}

void RedirectMap::SplitLeaf(Leaf& leaf) {
  const auto middle = leaf.begin() + (leaf.size() / 2);
  const uint64_t boundary = middle->offset;
  Leaf lower_half;
  lower_half.reserve(kLeafCapacity);
  capacity_ += kLeafCapacity;
  lower_half.assign(leaf.begin(), middle);
  leaf.erase(leaf.begin(), middle);
  leaves_.emplace(boundary, std::move(lower_half));
}

}  // namespace spindown::manager
