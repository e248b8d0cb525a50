#include "policy/placement/usage_history.h"

#include <gmock/gmock.h>

#include "policy/forecast/read_history.h"

namespace spindown {
namespace {

using testing::DoubleNear;
using testing::Each;
using testing::Pointwise;

class UsageHistoryTest : public testing::Test {
 protected:
  void SetUp() override {
    for (uint64_t index = 0; index < 10; ++index) runs_.push_back({{index * kGiB, kGiB}});
  }
  void ObserveCounts(const std::vector<uint32_t>& counts) {
    usage_.ObserveRuns(10min, runs_, counts);
  }
  void ObserveOffPeak(Duration duration, bool is_busy) {
    for (; duration > 0s; duration -= 1min) usage_.ObserveState(1min, kOffPeak, is_busy);
  }

  std::vector<RunPlacement> runs_;
  ReadHistory history_;
  UsageHistory& usage_ = history_.usage();
};

TEST_F(UsageHistoryTest, RandomVariationLeavesTheSharesOfTheBytes) {
  ObserveCounts({0, 4, 1, 2, 0, 3, 2, 5, 1, 2});
  EXPECT_THAT(usage_.EstimateReadShares(runs_, {}), Each(DoubleNear(0.1, 1e-9)));
}

TEST_F(UsageHistoryTest, RampsOfThePeakAreNotBusyOffPeakTime) {
  ObserveOffPeak(5h, /*is_busy=*/false);
  ObserveOffPeak(40min, /*is_busy=*/true);
  usage_.ObserveState(10h, kPeak, /*is_busy=*/true);
  ObserveOffPeak(40min, /*is_busy=*/true);
  ObserveOffPeak(2h, /*is_busy=*/false);
  EXPECT_NEAR(usage_.GetBusyShare(kOffPeak), 0, 1e-9);
  ObserveOffPeak(40min, /*is_busy=*/true);
  EXPECT_GT(usage_.GetBusyShare(kOffPeak), 0.07);
}

TEST_F(UsageHistoryTest, LongScanCountsLessThanRepeatedBursts) {
  for (const uint32_t count : {30, 30, 60, 60, 90, 90}) ObserveCounts({count});
  ObserveCounts({90, 500'000});
  ObserveCounts({90, 1'000'000});
  const std::vector<double> shares = usage_.EstimateReadShares(runs_, {});
  EXPECT_GT(shares[0], 2 * shares[1]);
  EXPECT_GT(shares[2], 0);
  EXPECT_LT(shares[2], 0.01);
}

TEST_F(UsageHistoryTest, OwnReadsOverrideTheLeadingShares) {
  const std::vector leading_shares = {0.5};
  EXPECT_DOUBLE_EQ(usage_.EstimateReadShares(runs_, leading_shares)[0], 0.55);
  ObserveCounts({0, 0, 30});
  EXPECT_LT(usage_.EstimateReadShares(runs_, leading_shares)[0], 0.05);
}

TEST_F(UsageHistoryTest, OnlyRecurringEpisodesAreForecast) {
  ObserveOffPeak(3h, true);
  ObserveOffPeak(9h, false);
  EXPECT_NEAR(usage_.ForecastOffPeakShare(), 0, 1e-6);
  ObserveOffPeak(3h, true);
  EXPECT_GT(usage_.ForecastOffPeakShare(), 0.05);
}

TEST_F(UsageHistoryTest, NewLeaderRestoresTheSharesAndCountsNoReadTwice) {
  ObserveCounts({10, 0, 30});
  ObserveOffPeak(2h, true);
  ReadHistory restored;
  restored.Restore(history_.Save());
  restored.usage().ObserveRuns(0s, runs_, std::vector<uint32_t>{10, 0, 30});
  EXPECT_THAT(restored.usage().EstimateReadShares(runs_, {}),
              Pointwise(DoubleNear(0.02), usage_.EstimateReadShares(runs_, {})));
  EXPECT_NEAR(restored.usage().GetFirstReadRate() / usage_.GetFirstReadRate(), 1, 0.05);
  EXPECT_EQ(restored.usage().GetBusyShare(kOffPeak), usage_.GetBusyShare(kOffPeak));
}

}  // namespace
}  // namespace spindown
