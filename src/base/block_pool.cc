#include "base/block_pool.h"

#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <bit>
#include <memory>
#include <vector>

#include "base/check.h"
#include "base/units.h"

namespace spindown {
namespace {

constexpr size_t kMinBlockSize = 4 * kKiB;
constexpr size_t kMaxBlockSize = kMiB;
constexpr size_t kChunkSize = 8 * kMiB;
constexpr size_t kMaxResidentFreeSize = 8 * kMiB;

struct BlockPool {
  std::vector<std::unique_ptr<std::array<char, kChunkSize>>> chunks;
  // The free blocks.
  std::vector<char*> resident_blocks;
  std::vector<char*> released_blocks;

  void AddChunk(size_t block_size) {
    chunks.push_back(std::make_unique_for_overwrite<std::array<char, kChunkSize>>());
    void* start = chunks.back().get();
    size_t size = kChunkSize;
    std::align(kMinBlockSize, block_size, start, size);
    for (size_t count = size / block_size; count > 0; --count) {
      released_blocks.push_back(static_cast<char*>(start) + ((count - 1) * block_size));
    }
  }
};

BlockPool& GetPool(size_t size) {
  thread_local std::array<BlockPool, std::bit_width(kMaxBlockSize)> pools;
  SPINDOWN_CHECK(std::has_single_bit(size) && size >= kMinBlockSize && size <= kMaxBlockSize);
  return pools[std::countr_zero(size)];
}

}  // namespace

char* AllocatePooledBlock(size_t size) {
  BlockPool& pool = GetPool(size);
  std::vector<char*>& blocks =
      pool.resident_blocks.empty() ? pool.released_blocks : pool.resident_blocks;
  if (blocks.empty()) pool.AddChunk(size);
  char* const block = blocks.back();
  blocks.pop_back();
  return block;
}

void FreePooledBlock(char* block, size_t size) {
  BlockPool& pool = GetPool(size);
  if (pool.resident_blocks.size() * size < kMaxResidentFreeSize) {
    pool.resident_blocks.push_back(block);
  } else {
    // With larger pages, the call would also erase the neighbours.
    if (size % getpagesize() == 0) madvise(block, size, MADV_DONTNEED);
    pool.released_blocks.push_back(block);
  }
}

}  // namespace spindown
