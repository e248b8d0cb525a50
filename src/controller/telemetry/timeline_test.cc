#include "controller/telemetry/timeline.h"

#include <gtest/gtest.h>

namespace spindown {
namespace {

TEST(EstimatePercentileTest, NoReadsHaveNoPercentile) { EXPECT_FALSE(EstimatePercentile({}, 99)); }

TEST(EstimatePercentileTest, InterpolatesWithinTheBucket) {
  EXPECT_EQ(EstimatePercentile({98, 2}, 99), 3ms);
}

TEST(EstimatePercentileTest, OverflowBucketYieldsTheHighestBound) {
  ReadLatencyCounts counts{};
  counts.back() = 1;
  EXPECT_EQ(EstimatePercentile(counts, 99), kReadLatencyBounds.back());
}

}  // namespace
}  // namespace spindown
