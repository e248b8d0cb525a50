#include "controller/history/sample_store.h"

#include <gmock/gmock.h>

#include "base/files.h"

namespace spindown {
namespace {

constexpr int64_t kMinute = 30'000'000;

EncodedSample MakeSample(VolumeId volume, uint64_t read_count, uint64_t delay_ms = 0) {
  VolumeSample sample;
  sample.reads.latencies.Record(5ms, read_count);
  if (delay_ms > 0) sample.AddCause({DelayCause::kDisk, 1, 1000 * delay_ms});
  return {volume, EncodeSample(sample)};
}

class SampleStoreTest : public testing::Test {
 protected:
  using Row = std::tuple<VolumeId, int64_t, uint64_t>;  // With the minute and the request count.

  SampleStoreTest() {
    std::filesystem::remove_all(directory);
    EXPECT_TRUE(store.Open());
  }
  ~SampleStoreTest() override { std::filesystem::remove_all(directory); }

  std::vector<Row> QueryRows(const QuerySamplesRequest& query) const {
    std::vector<Row> rows;
    for (const SamplePoint& point : store.QuerySamples(query).points) {
      rows.emplace_back(point.volume, point.start_minute - kMinute,
                        DecodeSample(point.bytes)->CountRequests());
    }
    return rows;
  }
  void ReopenStore() {
    store = SampleStore(directory);
    ASSERT_TRUE(store.Open());
  }

  const std::filesystem::path directory = testing::TempDir() + fmt::format("samples{}", getpid());
  SampleStore store{directory};
};

TEST_F(SampleStoreTest, SumsFilesLateSamplesAndOpenMinutes) {
  store.AddSamples(kMinute, std::array{MakeSample(7, 1), MakeSample(3, 100)});
  store.AddSamples(kMinute, std::array{MakeSample(7, 2)});
  store.AddSamples(kMinute + 1, std::array{MakeSample(7, 4)});
  ASSERT_TRUE(store.FlushMinutes(kMinute + 2));
  ReopenStore();
  store.AddSamples(kMinute, std::array{MakeSample(7, 8)});
  ASSERT_TRUE(store.FlushMinutes(kMinute + 2));
  store.AddSamples(kMinute + 3, std::array{MakeSample(7, 16)});
  EXPECT_THAT(QueryRows({kMinute, kMinute + 4, 1, {7, 5}}),
              testing::ElementsAre(Row(7, 0, 11), Row(7, 1, 4), Row(7, 3, 16)));
  EXPECT_THAT(QueryRows({kMinute + 1, kMinute + 3, 2, {7}}), testing::ElementsAre(Row(7, 1, 4)));
  EXPECT_THAT(QueryRows({kMinute, kMinute + 4, 2, {7}}),
              testing::ElementsAre(Row(7, 0, 15), Row(7, 2, 16)));
}

TEST_F(SampleStoreTest, RanksVolumesByTheirDelayOverTheWholePeriod) {
  store.AddSamples(kMinute,
                   std::array{MakeSample(1, 1, 30), MakeSample(2, 1, 20), MakeSample(3, 9)});
  ASSERT_TRUE(store.FlushMinutes(kMinute + 1));
  store.AddSamples(kMinute + 1, std::array{MakeSample(2, 1, 20), MakeSample(4, 1, 25)});
  EXPECT_THAT(QueryRows({kMinute, kMinute + 2, 2, {}, 1}), testing::ElementsAre(Row(2, 0, 2)));
  EXPECT_EQ(QueryRows({kMinute, kMinute + 2, 2, {}, 10}).size(), 3);
}

TEST_F(SampleStoreTest, DeletesTheOldestFilesBeyondTheSizeOrTheRetention) {
  for (int64_t index = 0; index < 4; ++index) {
    store.AddSamples(kMinute + index, std::array{MakeSample(1, 1)});
  }
  ASSERT_TRUE(store.FlushMinutes(INT64_MAX));
  store.DeleteOldFiles(kMinute + 4, 12 * kKiB);
  EXPECT_EQ(store.QuerySamples({0, 1}).oldest_minute, kMinute + 1);
  store.DeleteOldFiles(kMinute + 3 + SampleStore::kRetentionMinutes, kGiB);
  ReopenStore();
  EXPECT_THAT(QueryRows({kMinute, kMinute + 4, 1, {1}}), testing::ElementsAre(Row(1, 3, 1)));
}

TEST_F(SampleStoreTest, ClockJumpExpiresOnlyAFewFiles) {
  for (int64_t index = 0; index < 10; ++index) {
    store.AddSamples(kMinute + index, std::array{MakeSample(1, 1)});
  }
  ASSERT_TRUE(store.FlushMinutes(INT64_MAX));
  store.DeleteOldFiles(2 * kMinute, kGiB);
  EXPECT_EQ(QueryRows({kMinute, kMinute + 10, 1, {1}}).size(), 7);
}

TEST_F(SampleStoreTest, DamageOfAnyByteYieldsTheRightSampleOrNone) {
  store.AddSamples(kMinute, std::array{MakeSample(1, 5, 10), MakeSample(2, 6)});
  ASSERT_TRUE(store.FlushMinutes(INT64_MAX));
  const std::filesystem::path path = directory / fmt::format("{}-0.samples", kMinute);
  const std::string contents = ReadFile(path).value();
  for (size_t index = 0; index < contents.size(); ++index) {
    std::string damaged = contents;
    damaged[index] ^= 3;
    ASSERT_TRUE(WritePrivateFile(path, damaged));
    EXPECT_THAT(QueryRows({kMinute, kMinute + 1, 1, {1, 2}, 5}),
                testing::IsSubsetOf({Row(1, 0, 5), Row(2, 0, 6)}));
  }
}

TEST(ValidateQueryTest, RejectsEmptyPeriodsAndTooManyPoints) {
  EXPECT_TRUE(ValidateQuery({0, 2048, 1, {1}}));
  EXPECT_FALSE(ValidateQuery({0, 2049, 1, {1}}));
  EXPECT_FALSE(ValidateQuery({5, 5, 1, {1}}));
  EXPECT_FALSE(ValidateQuery({0, 5, 0, {1}}));
}

}  // namespace
}  // namespace spindown
