#include "base/request_profile.h"

#include <gtest/gtest.h>

namespace spindown {
namespace {

TEST(PhaseHistogramTest, PercentilesOfUniformSamplesAreWithinOnePercent) {
  PhaseHistogram histogram;
  for (Duration duration = 5us; duration < 40ms; duration += 10us) histogram.Record(duration, 2);
  EXPECT_EQ(histogram.CountSamples(), 8000);
  EXPECT_EQ(histogram.CountSamplesBelow(125us), 24);
  EXPECT_EQ(histogram.CountSamplesBelow(20ms), 4000);
  EXPECT_EQ(histogram.CountSamplesBelow(1s), 8000);
  EXPECT_NEAR(histogram.GetMean() / 1.0ms, 20, 0.001);
  EXPECT_NEAR(histogram.GetPercentile(50) / 1.0ms, 20, 0.2);
  EXPECT_NEAR(histogram.GetPercentile(99) / 1.0ms, 39.6, 0.4);
}

TEST(PhaseHistogramTest, ExtremeDurationsAreClamped) {
  PhaseHistogram histogram;
  histogram.Record(-1s, 1);
  EXPECT_EQ(histogram.GetPercentile(99), 0s);
  histogram.Record(Duration::max(), 1);
  EXPECT_EQ(histogram.bucket_counts.size(), PhaseHistogram::kMaxBucketCount);
  EXPECT_EQ(histogram.CountSamplesBelow(1ms), 1);
}

TEST(RequestProfileTest, CursorReturnsEachSampleOnce) {
  constexpr size_t kPhaseIndex = std::to_underlying(RequestPhase::kReadBarrier);
  RequestProfile profile;
  profile.RecordPhase(RequestPhase::kReadBarrier, 1s);
  ProfileCursor cursor(profile);
  RequestProfile sum;
  for (const Duration duration : {1ms, 3ms}) {
    profile.RecordPhase(RequestPhase::kReadBarrier, duration);
    profile.CountRead(ReadSource::kLog, /*is_slow=*/duration > 2ms);
    sum.Add(cursor.TakeNewSamples());
  }
  EXPECT_TRUE(cursor.TakeNewSamples().GetPhase(kPhaseIndex).bucket_counts.empty());
  EXPECT_EQ(sum.GetPhase(kPhaseIndex).CountSamples(), 2);
  EXPECT_EQ(sum.GetPhase(kPhaseIndex).sum_microseconds, 4000);
  const ReadSourceCounts counts = sum.GetReadSource(std::to_underlying(ReadSource::kLog));
  EXPECT_EQ(counts.read_count, 2);
  EXPECT_EQ(counts.slow_read_count, 1);
}

TEST(RequestProfileTest, OversizedReportDoesNotGrowTheSum) {
  const RequestProfile report{
      .phases = std::vector(100, PhaseHistogram{.bucket_counts = std::vector<uint64_t>(1000, 1)}),
      .read_sources = std::vector<ReadSourceCounts>(100)};
  RequestProfile sum;
  sum.Add(report);
  EXPECT_EQ(sum.phases.size(), kRequestPhaseNames.size());
  EXPECT_EQ(sum.phases.back().bucket_counts.size(), PhaseHistogram::kMaxBucketCount);
  EXPECT_EQ(sum.read_sources.size(), GetEnumNames(ReadSource{}).size());
}

}  // namespace
}  // namespace spindown
