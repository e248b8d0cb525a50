#include "manager/state/io_tuning.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace spindown::manager {
namespace {

uint64_t SelectBatchSize(const Config& config, uint64_t uncommitted_size,
                         uint32_t worker_count = 1) {
  return SelectReclaimBatch(SelectIoTuning(config, 0), uncommitted_size, worker_count).data_size;
}

TEST(IoTuningTest, ReclaimBatchesGrowWithTheWritesInProgress) {
  const Config config;
  EXPECT_EQ(SelectBatchSize(config, 0), kMiB);
  EXPECT_EQ(SelectBatchSize(config, kMiB + kSectorSize), kMiB);
  EXPECT_EQ(SelectBatchSize(config, 4 * kMiB), 4 * kMiB);
  EXPECT_EQ(SelectBatchSize(config, kGiB), 8 * kMiB);
}

TEST(IoTuningTest, BlocksReadAheadAndBatchesGrowWithThePositioningTime) {
  const auto get_sizes = [](uint64_t break_even_size) {
    const IoTuning tuning = SelectIoTuning({}, break_even_size);
    return std::vector<uint64_t>{tuning.cache_block_size, tuning.read_ahead_size,
                                 tuning.background_batch.range_count, tuning.read_balancing_step};
  };
  EXPECT_THAT(get_sizes(0), testing::ElementsAre(4 * kKiB, 0, 64, 32));
  EXPECT_THAT(get_sizes(40 * kKiB), testing::ElementsAre(32 * kKiB, 32 * kKiB, 64, 4));
  EXPECT_THAT(get_sizes(900 * kKiB), testing::ElementsAre(64 * kKiB, 64 * kKiB, 1024, 1));
}

TEST(IoTuningTest, ManyReclaimWorkersShareTheSizeOfTwoBatches) {
  const Config config;
  EXPECT_EQ(SelectBatchSize(config, kGiB, 2), 8 * kMiB);
  EXPECT_EQ(SelectBatchSize(config, kGiB, 8), 2 * kMiB);
  EXPECT_EQ(SelectBatchSize(config, kGiB, 64), kMiB);
}

TEST(IoTuningTest, ReclaimBatchesDoNotGrowUnderARateLimit) {
  Config config;
  config.manager.max_reclaim_mib_per_second = 16;
  EXPECT_EQ(SelectBatchSize(config, kGiB), SelectBatchSize(config, 0));
}

TEST(IoTuningTest, ReclaimBatchesGrowWithRecentDataOnlyOnRotatingDisks) {
  const auto get_size = [](uint64_t break_even_size, uint64_t recent_size) {
    return SelectReclaimBatch(SelectIoTuning({}, break_even_size), 0, 1, recent_size).data_size;
  };
  EXPECT_EQ(get_size(900 * kKiB, kMiB), kMiB);
  EXPECT_EQ(get_size(900 * kKiB, kGiB), 8 * kMiB);
  EXPECT_EQ(get_size(0, kGiB), kMiB);
}

}  // namespace
}  // namespace spindown::manager
