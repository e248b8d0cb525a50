#include "manager/state/allocation_map.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace spindown::manager {
namespace {

using testing::ElementsAre;

TEST(AllocationMapTest, WriteBetweenTwoExtentsMergesThem) {
  AllocationMap map(100);
  map.MarkWritten({10, 1});
  map.MarkWritten({299, 1});
  EXPECT_THAT(map.ranges(), ElementsAre(ByteRange{0, 100}, ByteRange{200, 100}));
  map.MarkWritten({100, 1});
  EXPECT_THAT(map.ranges(), ElementsAre(ByteRange{0, 300}));
}

TEST(AllocationMapTest, ZeroingFreesOnlyWholeExtents) {
  AllocationMap map(100, {{0, 500}});
  map.MarkZeroed({1, 198});
  EXPECT_THAT(map.ranges(), ElementsAre(ByteRange{0, 500}));
  map.MarkZeroed({50, 300});
  EXPECT_THAT(map.FindAllocated({50, 300}), ElementsAre(ByteRange{50, 50}, ByteRange{300, 50}));
}

TEST(AllocationMapTest, ScatteredWritesCoarsenTheMapAndStayAllocated) {
  AllocationMap map(1);
  for (uint64_t index = 0; index < 10000; ++index) map.MarkWritten({index * index, 1});
  EXPECT_LE(map.ranges().size(), AllocationMap::kMaxRangeCount);
  for (uint64_t index = 0; index < 10000; ++index) {
    ASSERT_FALSE(map.FindAllocated({index * index, 1}).empty());
  }
}

}  // namespace
}  // namespace spindown::manager
