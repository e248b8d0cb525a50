#include "extent_store/space_allocator.h"

#include <gtest/gtest.h>

namespace spindown {
namespace {

using Ranges = std::vector<ByteRange>;

TEST(SpaceAllocatorTest, FragmentsOnlyIfNoFreeRangeIsLongEnough) {
  SpaceAllocator allocator({0, 100});
  ASSERT_TRUE(allocator.Reserve({10, 40}));
  EXPECT_EQ(allocator.Allocate(30), (Ranges{{50, 30}}));
  EXPECT_TRUE(allocator.Allocate(31).empty());
  EXPECT_EQ(allocator.Allocate(30), (Ranges{{80, 20}, {0, 10}}));
}

TEST(SpaceAllocatorTest, FreeMergesWithBothNeighbors) {
  SpaceAllocator allocator({0, 100});
  ASSERT_TRUE(allocator.Reserve({10, 40}));
  EXPECT_FALSE(allocator.Reserve({5, 6}));
  allocator.Free({10, 40});
  EXPECT_EQ(allocator.Allocate(100), (Ranges{{0, 100}}));
}

}  // namespace
}  // namespace spindown
