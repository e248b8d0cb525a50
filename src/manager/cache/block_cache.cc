#include "manager/cache/block_cache.h"

#include <bit>

#include "base/payload_compaction.h"
#include "base/payload_cursor.h"
#include "base/prefetch.h"
#include "manager/state/byte_ranges.h"

namespace spindown::manager {
namespace {

// Bytes of the buffer header and of the table and queue entries of each block.
constexpr uint64_t kBlockOverhead = 224;
constexpr uint64_t kProbationPercent = 10;
constexpr size_t kPrefetchDistance = 4;
constexpr uint8_t kMaxFrequency = 3;

}  // namespace

void BlockCache::SetCapacity(uint64_t capacity) {
  capacity_ = capacity;
  EvictExcessBlocks();
}

bool BlockCache::Contains(OwnerId owner, ByteRange range) const {
  for (uint64_t start = GetBlockOffset(range.offset); start < range.end(); start += block_size_) {
    const auto entry = blocks_.find(Key(owner, start));
    if (entry == blocks_.end() || entry->second.data.empty()) return false;
  }
  return true;
}

std::optional<Payload> BlockCache::Read(OwnerId owner, ByteRange range, bool is_sequential) {
  Payload data;
  for (uint64_t start = GetBlockOffset(range.offset); start < range.end(); start += block_size_) {
    const auto entry = blocks_.find(Key(owner, start));
    if (entry == blocks_.end() || entry->second.data.empty()) return std::nullopt;
    Block& block = entry->second;
    PrefetchBytes(block.data.segments().data(), block.data.segments().size_bytes());
    if (!is_sequential && block.frequency < kMaxFrequency) ++block.frequency;
    const ByteRange part = IntersectRanges(range, {start, block_size_});
    PayloadCursor(block.data).Skip(part.offset - start).AppendTo(data, part.length);
  }
  return data;
}

void BlockCache::Insert(OwnerId owner, uint64_t offset, const Payload& data) {
  for (uint64_t position = 0; position + block_size_ <= data.size(); position += block_size_) {
    const Key key(owner, offset + position);
    const auto [entry, is_new] = blocks_.try_emplace(key);
    if (!entry->second.data.empty()) continue;
    entry->second.data = CompactBlock(data.Slice(position, block_size_));
    if (!is_new) continue;
    (GetGhost(key) == GetFingerprint(key) ? main_queue_ : probation_queue_).push_back(key);
  }
  EvictExcessBlocks();
}

void BlockCache::Update(OwnerId owner, uint64_t offset, const Payload& data) {
  const ByteRange range{offset, data.size()};
  for (uint64_t start = GetBlockOffset(offset); start < range.end(); start += block_size_) {
    const auto entry = blocks_.find(Key(owner, start));
    if (entry == blocks_.end() || entry->second.data.empty()) continue;
    Payload& cached = entry->second.data;
    const ByteRange part = IntersectRanges(range, {start, block_size_});
    Payload updated;
    PayloadCursor old_data(cached);
    old_data.AppendTo(updated, part.offset - start);
    PayloadCursor(data).Skip(part.offset - offset).AppendTo(updated, part.length);
    old_data.Skip(part.length).AppendTo(updated, block_size_ - updated.size());
    cached = CompactBlock(std::move(updated));
  }
}

void BlockCache::Invalidate(OwnerId owner, ByteRange range) {
  for (uint64_t start = GetBlockOffset(range.offset); start < range.end(); start += block_size_) {
    const auto entry = blocks_.find(Key(owner, start));
    if (entry != blocks_.end()) entry->second.data = {};
  }
}

void BlockCache::EvictExcessBlocks() {
  while (blocks_.size() * (block_size_ + kBlockOverhead) > capacity_) {
    if (probation_queue_.size() * 100 >= blocks_.size() * kProbationPercent) {
      AdvanceProbationQueue();
    } else {
      AdvanceMainQueue();
    }
  }
  charge_.SetSize(blocks_.size() * (block_size_ + kBlockOverhead));
}

BlockCache::Key BlockCache::PopKey(std::deque<Key>& queue) {
  if (queue.size() > kPrefetchDistance) blocks_.prefetch(queue[kPrefetchDistance]);
  const Key key = queue.front();
  queue.pop_front();
  return key;
}

void BlockCache::AdvanceProbationQueue() {
  const Key key = PopKey(probation_queue_);
  const auto entry = blocks_.find(key);
  if (std::exchange(entry->second.frequency, 0) > 0) {
    main_queue_.push_back(key);
    return;
  }
  blocks_.erase(entry);
  if (ghosts_.size() < blocks_.size()) ghosts_.assign(std::bit_ceil(blocks_.size()), 0);
  GetGhost(key) = GetFingerprint(key);
}

void BlockCache::AdvanceMainQueue() {
  const Key key = PopKey(main_queue_);
  const auto entry = blocks_.find(key);
  if (entry->second.frequency == 0) {
    blocks_.erase(entry);
  } else {
    --entry->second.frequency;
    main_queue_.push_back(key);
  }
}

}  // namespace spindown::manager
