#include "manager/state/io_tuning.h"

#include <gtest/gtest.h>

namespace spindown::manager {
namespace {

uint64_t SelectBatchSize(const Config& config, uint64_t uncommitted_size,
                         uint32_t worker_count = 1) {
  return SelectReclaimBatch(SelectIoTuning(config), uncommitted_size, worker_count).data_size;
}

TEST(IoTuningTest, PassthroughReclaimBatchesGrowWithTheWritesInProgress) {
  Config config;
  config.disk.profile = "passthrough";
  EXPECT_EQ(SelectBatchSize(config, 0), kMiB);
  EXPECT_EQ(SelectBatchSize(config, kMiB + kSectorSize), kMiB);
  EXPECT_EQ(SelectBatchSize(config, 4 * kMiB), 4 * kMiB);
  EXPECT_EQ(SelectBatchSize(config, kGiB), 8 * kMiB);
}

TEST(IoTuningTest, ManyReclaimWorkersShareTheSizeOfTwoBatches) {
  Config config;
  config.disk.profile = "passthrough";
  EXPECT_EQ(SelectBatchSize(config, kGiB, 2), 8 * kMiB);
  EXPECT_EQ(SelectBatchSize(config, kGiB, 8), 2 * kMiB);
  EXPECT_EQ(SelectBatchSize(config, kGiB, 64), kMiB);
}

TEST(IoTuningTest, ReclaimBatchesDoNotGrowOnARotatingDiskOrUnderARateLimit) {
  Config config;
  EXPECT_EQ(SelectBatchSize(config, kGiB), SelectBatchSize(config, 0));
  config.disk.profile = "passthrough";
  config.manager.max_reclaim_mib_per_second = 16;
  EXPECT_EQ(SelectBatchSize(config, kGiB), SelectBatchSize(config, 0));
}

}  // namespace
}  // namespace spindown::manager
