#include "base/histogram.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace spindown {
namespace {

TEST(LatencyHistogramTest, EmptyHistogramReportsZero) {
  EXPECT_EQ(LatencyHistogram().GetPercentile(99), 0s);
}

TEST(LatencyHistogramTest, PercentileNeverUnderstatesAndStaysWithinOneBucket) {
  Random random(1);
  for (unsigned bit_count = 1; bit_count < 50; ++bit_count) {
    const Duration latency(random.DrawBelow(uint64_t{1} << bit_count));
    LatencyHistogram histogram;
    histogram.Record(latency);
    histogram.Record(1000h);
    EXPECT_GE(histogram.GetPercentile(50), latency);
    EXPECT_LE(histogram.GetPercentile(50), latency + std::max(latency / 256, 1024ns));
  }
}

TEST(LatencyHistogramTest, MergedOutliersMoveThePercentileAtTheExactRank) {
  LatencyHistogram histogram;
  for (int index = 0; index < 999; ++index) histogram.Record(1ms);
  LatencyHistogram outlier;
  outlier.Record(10s);
  histogram.Merge(outlier);
  EXPECT_LT(histogram.GetPercentile(99.9), 2ms);
  histogram.Merge(outlier);
  EXPECT_EQ(histogram.GetPercentile(99.9), 10s);
  EXPECT_EQ(histogram.count(), 1001);
}

}  // namespace
}  // namespace spindown
