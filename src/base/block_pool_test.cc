#include "base/block_pool.h"

#include <gtest/gtest.h>
#include <sys/mman.h>

#include <algorithm>
#include <vector>

#include "base/units.h"

namespace spindown {
namespace {

TEST(BlockPoolTest, ScatteredFreeBlocksLeaveTheMemoryAndTheirNeighboursStay) {
  constexpr size_t kSize = 64 * kKiB;
  std::vector<char*> blocks(1024);
  for (char*& block : blocks) {
    block = AllocatePooledBlock(kSize);
    std::fill_n(block, kSize, 'a');
  }
  size_t resident_count = 0;
  for (size_t index = 0; index < blocks.size(); index += 2) {
    FreePooledBlock(blocks[index], kSize);
    unsigned char is_resident = 0;
    ASSERT_EQ(mincore(blocks[index], 1, &is_resident), 0);
    resident_count += is_resident & 1U;
  }
  EXPECT_LE(resident_count * kSize, 8 * kMiB);
  for (size_t index = 1; index < blocks.size(); index += 2) {
    EXPECT_EQ(std::count(blocks[index], blocks[index] + kSize, 'a'), kSize);
    FreePooledBlock(blocks[index], kSize);
  }
}

}  // namespace
}  // namespace spindown
