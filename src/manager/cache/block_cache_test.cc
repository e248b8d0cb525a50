#include "manager/cache/block_cache.h"

#include <gtest/gtest.h>

#include <string>

#include "manager/cache/write_buffer.h"

namespace spindown::manager {
namespace {

constexpr uint64_t kBlockSize = 4 * kKiB;

Payload MakeData(uint64_t size, char byte) { return Payload::FromBytes(std::string(size, byte)); }

class BlockCacheTest : public testing::Test {
 protected:
  bool IsCached(uint64_t block) { return cache_.Read(0, {block * kBlockSize, 1}).has_value(); }
  void InsertBlocks(uint64_t first, uint64_t count) {
    for (uint64_t block = first; block < first + count; ++block) {
      cache_.Insert(0, block * kBlockSize, MakeData(kBlockSize, 'a'));
    }
  }

  MemoryBudget memory_;
  BlockCache cache_{memory_, kBlockSize};
  CacheBudget budget_{memory_, cache_, 100 * kBlockSize, 0.5};
};

TEST_F(BlockCacheTest, WriteAcrossABlockBoundaryUpdatesOnlyCachedBlocks) {
  InsertBlocks(0, 2);
  cache_.Update(0, kBlockSize - 1, MakeData(kBlockSize + 2, 'b'));
  EXPECT_EQ(cache_.Read(0, {kBlockSize - 2, 4})->ToString(), "abbb");
  EXPECT_FALSE(IsCached(2));
}

TEST_F(BlockCacheTest, InvalidatedBlockMissesUntilItIsInsertedAgain) {
  InsertBlocks(0, 3);
  cache_.Invalidate(0, {kBlockSize - 1, 2});
  cache_.Update(0, 0, MakeData(1, 'b'));
  EXPECT_FALSE(IsCached(0) || IsCached(1));
  EXPECT_TRUE(IsCached(2));
  cache_.Insert(0, 0, MakeData(kBlockSize, 'c'));
  EXPECT_EQ(cache_.Read(0, {0, 1})->ToString(), "c");
  cache_.SetCapacity(0);
  EXPECT_FALSE(IsCached(0));
}

TEST_F(BlockCacheTest, BlocksOfAnotherOwnerAreInvisible) {
  InsertBlocks(0, 1);
  EXPECT_FALSE(cache_.Read(1, {0, 1}));
}

TEST_F(BlockCacheTest, ScanDoesNotEvictAFrequentlyReadBlock) {
  InsertBlocks(0, 2);
  for (int count = 0; count < 3; ++count) ASSERT_TRUE(IsCached(0));
  InsertBlocks(1000, 1000);
  EXPECT_TRUE(IsCached(0));
  EXPECT_FALSE(IsCached(1500));
}

TEST_F(BlockCacheTest, CachedSliceDoesNotRetainALargerBuffer) {
  const Payload large = MakeData(16 * kBlockSize, 'a');
  cache_.Insert(0, 0, large.Slice(0, kBlockSize));
  EXPECT_TRUE(IsCached(0));
  EXPECT_FALSE(large.segments()[0].buffer->is_shared());
}

TEST_F(BlockCacheTest, BufferedWritesTakeMemoryFromTheCacheUpToTheirLimit) {
  InsertBlocks(0, 90);
  ChangeSignal flush_requested;
  WriteBuffer buffer(budget_, flush_requested);
  for (uint64_t version = 1; version <= 200; ++version) {
    buffer.Append({{version}, {0, kBlockSize}, MakeData(kBlockSize, 'b')});
  }
  uint64_t cached_count = 0;
  uint64_t buffered_count = 0;
  for (uint64_t index = 0; index < 200; ++index) {
    cached_count += IsCached(index) ? 1 : 0;
    buffered_count += buffer.Read({index + 1}, {0, 1}) ? 1 : 0;
  }
  EXPECT_EQ(buffered_count, 48);
  EXPECT_GE(cached_count, 45);
  EXPECT_LE(cached_count, 50);
  EXPECT_GT(buffer.flush_version(), Version{170});
}

}  // namespace
}  // namespace spindown::manager
