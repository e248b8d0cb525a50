#include "simulator/flow/position_set.h"

#include <gtest/gtest.h>

namespace spindown::flow {
namespace {

TEST(PositionSetTest, CountsOverlapsOnceAndOmitsGaps) {
  PositionSet positions;
  positions.AddRange(70, 80);
  positions.AddRange(0, 1);
  positions.AddRange(72, 85);
  positions.AddRange(40, 50);
  EXPECT_EQ(positions.SumLengths(), 26);

  PositionSet bridge;
  bridge.AddRange(45, 70);
  positions.Merge(bridge);
  EXPECT_EQ(positions.SumLengths(), 46);
}

}  // namespace
}  // namespace spindown::flow
