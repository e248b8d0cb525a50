#include "node/garbage_collector.h"

#include <gtest/gtest.h>

namespace spindown {
namespace {

TEST(GarbageCollectorTest, IntervalGrowsWithTheVolumeCountUpToALimit) {
  EXPECT_EQ(GetCollectionInterval(10min, 0), 10min);
  EXPECT_EQ(GetCollectionInterval(10min, 255), 10min);
  EXPECT_EQ(GetCollectionInterval(10min, 400), 30min);
  EXPECT_EQ(GetCollectionInterval(10min, 8000), 1h);
}

}  // namespace
}  // namespace spindown
