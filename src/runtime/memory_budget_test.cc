#include "runtime/memory_budget.h"

#include <gtest/gtest.h>

#include <deque>

#include "base/units.h"

namespace spindown {
namespace {

class MemoryBudgetTest : public testing::Test {
 protected:
  MemoryBudgetTest() {
    budget_.SetTotalSize(4 * kGiB, 650 * kMiB);
    budget_.SetCacheObserver([this] { cache_.SetSize(budget_.cache_capacity()); });
    cache_.SetSize(budget_.cache_capacity());
  }

  MemoryBudget budget_;
  MemoryCharge cache_{budget_, MemoryUse::kReadCache};
};

TEST_F(MemoryBudgetTest, CacheShrinksBeforeTheTotalIsExceededAndGrowsAgain) {
  const uint64_t initial_size = cache_.size();
  {
    MemoryCharge maps(budget_, MemoryUse::kRedirectMaps);
    while (maps.size() < 500 * kMiB) maps.AddSize(100 * kKiB);
    EXPECT_NEAR(cache_.size(), initial_size - (500 * kMiB), 8 * kMiB);
  }
  EXPECT_EQ(cache_.size(), initial_size);
  EXPECT_LE(budget_.peak_size(), 4 * kGiB);
}

TEST_F(MemoryBudgetTest, PeakShowsAnExcessThatTheCacheCannotAbsorb) {
  {
    const MemoryCharge recovery(budget_, MemoryUse::kRecoveries, 4 * kGiB);
  }
  EXPECT_GT(budget_.peak_size(), 4 * kGiB);
}

TEST_F(MemoryBudgetTest, LongQueueLeavesSpaceForOthers) {
  std::deque<MemoryCharge> queues;
  for (int index = 0; index < 3; ++index) {
    MemoryCharge& queue = queues.emplace_back(budget_, MemoryUse::kLogAppends);
    while (queue.CanAddSize(64 * kKiB)) queue.AddSize(64 * kKiB);
    EXPECT_GT(queue.size(), 4 * kMiB);
  }
  EXPECT_LE(budget_.GetSize(MemoryUse::kLogAppends), budget_.GetLimit(MemoryUse::kLogAppends));
}

TEST_F(MemoryBudgetTest, LargestChargeFillsFirst) {
  const uint64_t limit = budget_.GetLimit(MemoryUse::kRedirectMaps);
  const MemoryCharge large(budget_, MemoryUse::kRedirectMaps, limit / 100 * 90);
  const MemoryCharge small(budget_, MemoryUse::kRedirectMaps, limit / 100);
  EXPECT_NEAR(large.GetFillFraction(), 0.91, 0.01);
  EXPECT_NEAR(small.GetFillFraction(), 0.1, 0.01);
}

TEST(MemoryLimitTest, ChecksumsOfLargeDisksGetHalfOfTheMemory) {
  MemoryBudget budget;
  budget.SetTotalSize(4 * kGiB, 16 * kGiB);
  EXPECT_NEAR(budget.checksum_fraction(), 0.125, 0.001);
  EXPECT_GT(budget.cache_capacity(), kGiB);
}

}  // namespace
}  // namespace spindown
