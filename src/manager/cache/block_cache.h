#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <optional>
#include <utility>
#include <vector>

#include "base/payload.h"
#include "base/random.h"
#include "base/units.h"
#include "runtime/memory_budget.h"

namespace spindown::manager {

// The read cache of one node: whole aligned blocks, replaced by S3-FIFO (Yang et al., SOSP 2023).
// A new block enters a small probationary queue, and moves to the main queue if it is read again
// there or soon after its eviction. A scan therefore evicts no frequently read block.
class BlockCache {
 public:
  // Separates the blocks of manager instances. Those of a stopped manager are evicted in time.
  using OwnerId = uint64_t;

  // `block_size` is a power of two.
  BlockCache(MemoryBudget& memory, uint64_t block_size)
      : block_size_(block_size), charge_(memory, MemoryUse::kReadCache) {}

  uint64_t block_size() const { return block_size_; }
  OwnerId AllocateOwnerId() { return next_owner_id_++; }
  // Evicts blocks until they occupy at most `capacity` bytes.
  void SetCapacity(uint64_t capacity);

  bool Contains(OwnerId owner, ByteRange range) const;
  // Returns the contents of `range` if all of its blocks are cached. A read that continues the
  // previous one does not make a block more likely to be read again, so it is not counted.
  std::optional<Payload> Read(OwnerId owner, ByteRange range, bool is_sequential = false);
  // Caches the whole blocks of `data`, which starts at the block boundary `offset`.
  void Insert(OwnerId owner, uint64_t offset, const Payload& data);
  // Hides the memory latency of a later Update at `offset`.
  void Prefetch(OwnerId owner, uint64_t offset) const {
    blocks_.prefetch(Key(owner, GetBlockOffset(offset)));
  }
  // Applies a write to the cached blocks that it overlaps.
  void Update(OwnerId owner, uint64_t offset, const Payload& data);
  // Frees the data of the blocks that `range` overlaps. They keep their positions in the queues.
  void Invalidate(OwnerId owner, ByteRange range);

 private:
  struct Key {
    OwnerId owner = 0;
    uint64_t offset = 0;
    bool operator==(const Key&) const = default;
  };
  // Unlike absl::Hash it is the same in every process, which keeps simulations deterministic.
  struct KeyHash {
    size_t operator()(const Key& key) const { return Random(key.offset + key.owner)(); }
  };
  struct Block {
    Payload data;  // Empty if invalidated.
    uint8_t frequency = 0;
  };

  uint64_t GetBlockOffset(uint64_t offset) const { return offset & ~(block_size_ - 1); }
  uint16_t& GetGhost(const Key& key) { return ghosts_[KeyHash()(key) & (ghosts_.size() - 1)]; }
  static uint16_t GetFingerprint(const Key& key) { return KeyHash()(key) >> 48U; }
  Key PopKey(std::deque<Key>& queue);
  void EvictExcessBlocks();
  void AdvanceProbationQueue();
  void AdvanceMainQueue();

  uint64_t block_size_;
  uint64_t capacity_ = 0;
  MemoryCharge charge_;
  OwnerId next_owner_id_ = 0;
  absl::flat_hash_map<Key, Block, KeyHash> blocks_;
  std::deque<Key> probation_queue_;
  std::deque<Key> main_queue_;
  // Fingerprints of keys that the probationary queue evicted, indexed by hash. Newer ones overwrite
  // older ones, which approximates a queue with one memory access.
  std::vector<uint16_t> ghosts_{0};
};

}  // namespace spindown::manager
