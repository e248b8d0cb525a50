#include "policy/sleep/stall_budget.h"

#include <gmock/gmock.h>

#include <algorithm>

namespace spindown {
namespace {

constexpr size_t kVolumeCount = 60;

StallBudget MakeBudget(uint64_t reads_per_second, uint64_t stalls_per_second = 0) {
  StallBudget budget(99, 15min);
  for (int second = 0; second < 3600; ++second) {
    budget.Observe({1s, reads_per_second, stalls_per_second, stalls_per_second});
  }
  return budget;
}

// Each volume has a burst of 20 reads every 6 hours. Candidate i holds volume i, and saves more
// watts than candidate i - 1.
class StallBudgetTest : public testing::Test {
 protected:
  StallBudgetTest() {
    for (size_t index = 0; index < kVolumeCount; ++index) {
      risks_.push_back({.bursts = {1 / ToSeconds(6h), 20}});
      candidates_.push_back({.saved_watts = 1.0 + index, .exposures = {{index}}});
    }
  }

  size_t CountSleepers(const StallBudget& budget) const {
    return std::ranges::count(budget.SelectSleepers(risks_, candidates_), true);
  }

  std::vector<StallRisk> risks_;
  std::vector<SleepCandidate> candidates_;
};

TEST_F(StallBudgetTest, BusyClusterLetsEveryCandidateSleep) {
  EXPECT_EQ(CountSleepers(MakeBudget(100)), kVolumeCount);
}

TEST_F(StallBudgetTest, SmallBudgetGoesToTheLargestSavings) {
  const std::vector<bool> is_selected = MakeBudget(15).SelectSleepers(risks_, candidates_);
  EXPECT_FALSE(is_selected.front());
  EXPECT_TRUE(is_selected.back());
  EXPECT_TRUE(std::ranges::is_sorted(is_selected));
}

TEST_F(StallBudgetTest, CandidateWithoutExpectedReadsSleepsWithoutBudget) {
  risks_.front() = {};
  const StallBudget budget = MakeBudget(0);
  EXPECT_TRUE(budget.SelectSleepers(risks_, candidates_).front());
  EXPECT_EQ(CountSleepers(budget), 1);
}

TEST_F(StallBudgetTest, HalvedBurstsAllowMoreThanTwiceAsManySleepers) {
  const StallBudget budget = MakeBudget(10);
  const size_t whole_count = CountSleepers(budget);
  ASSERT_GT(whole_count, 0);
  for (SleepCandidate& candidate : candidates_) candidate.exposures.front().share = 0.5;
  EXPECT_GT(CountSleepers(budget), 2 * whole_count);
}

TEST_F(StallBudgetTest, SharesOfOneVolumeAddUp) {
  risks_ = {{.bursts = {1 / ToSeconds(6h), 60}}};
  candidates_.assign(2, {.saved_watts = 1, .exposures = {{0, 0.5}}});
  EXPECT_EQ(CountSleepers(MakeBudget(15)), 1);
}

TEST_F(StallBudgetTest, WindowsWithinTheTargetIncreaseSleeping) {
  StallBudget budget = MakeBudget(15);
  const size_t initial_count = CountSleepers(budget);
  for (Duration elapsed{}; elapsed < 72h; elapsed += 1s) budget.Observe({1s, 15});
  EXPECT_GT(CountSleepers(budget), initial_count);
}

TEST_F(StallBudgetTest, ReadsThatOftenPauseAllowFewerSleepersThanSteadyOnes) {
  StallBudget budget(99, 15min);
  for (Duration elapsed{}; elapsed < 12h; elapsed += 1s) {
    budget.Observe({1s, elapsed % 3h < 15min ? 2U : 30U});
  }
  EXPECT_LT(2 * CountSleepers(budget), CountSleepers(MakeBudget(30)));
}

TEST_F(StallBudgetTest, WindowsUnderACapSpendNoCredit) {
  StallBudget budget = MakeBudget(20);
  const size_t initial_count = CountSleepers(budget);
  for (Duration elapsed{}; elapsed < 1h; elapsed += 1s) budget.Observe({1s, 20, 1, 1, {}, true});
  EXPECT_EQ(CountSleepers(budget), initial_count);
}

TEST_F(StallBudgetTest, WindowOfOneDayLetsDaytimeReadsCoverTheStallsOfTheNight) {
  for (const Duration window : {Duration(15min), Duration(24h)}) {
    StallBudget budget(99, window);
    for (Duration elapsed{}; elapsed < 44h; elapsed += 1s) {
      budget.Observe({1s, elapsed % 24h < 10h ? 1000U : 2U});
    }
    EXPECT_EQ(CountSleepers(budget) == kVolumeCount, window == 24h);
  }
}

TEST_F(StallBudgetTest, SleepResumesWithinHoursOfViolatedWindows) {
  StallBudget budget = MakeBudget(20, 1);
  const size_t reduced_count = CountSleepers(budget);
  for (Duration elapsed{}; elapsed < 7h; elapsed += 1s) budget.Observe({1s, 20});
  EXPECT_GT(CountSleepers(budget), 2 * reduced_count);
  EXPECT_LT(CountSleepers(budget), CountSleepers(MakeBudget(20)));
}

TEST_F(StallBudgetTest, ViolatedWindowsReduceSleeping) {
  EXPECT_LT(CountSleepers(MakeBudget(20, 1)), CountSleepers(MakeBudget(20)));
}

}  // namespace
}  // namespace spindown
