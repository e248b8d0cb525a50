#include "base/units.h"

#include <gtest/gtest.h>

namespace spindown {
namespace {

constexpr ByteRange kRange{10, 10};

TEST(ByteRangeTest, RangeWhoseEndOverflowsIsNotContained) {
  EXPECT_TRUE(kRange.Contains(kRange));
  EXPECT_FALSE(kRange.Contains({15, UINT64_MAX}));
  EXPECT_FALSE(kRange.Contains({UINT64_MAX, 5}));
}

TEST(ByteRangeTest, AdjacentRangesDoNotOverlap) {
  EXPECT_FALSE(kRange.Overlaps({20, 5}));
  EXPECT_TRUE(kRange.Overlaps({19, 5}));
}

}  // namespace
}  // namespace spindown
