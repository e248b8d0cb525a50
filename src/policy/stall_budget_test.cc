#include "policy/stall_budget.h"

#include <gmock/gmock.h>

namespace spindown {
namespace {

// Volume i saves i watts, and has a burst of 20 reads every 6 hours.
std::vector<SleepCandidate> MakeCandidates() {
  std::vector<SleepCandidate> candidates;
  for (VolumeId id = 1; id <= 60; ++id) {
    candidates.push_back(
        {.volume = id, .saved_watts = 1.0 * id, .bursts = {1 / ToSeconds(6h), 20}});
  }
  return candidates;
}

StallBudget MakeBudget(uint64_t reads_per_second, uint64_t stalls_per_second = 0) {
  StallBudget budget(99);
  for (int second = 0; second < 3600; ++second) {
    budget.Observe({1s, reads_per_second, stalls_per_second, stalls_per_second});
  }
  return budget;
}

TEST(StallBudgetTest, BusyClusterLetsEveryIdleVolumeSleep) {
  EXPECT_EQ(MakeBudget(100).SelectVolumesToSleep(MakeCandidates()).size(), 60);
}

TEST(StallBudgetTest, SmallBudgetGoesToTheLargestSavings) {
  const std::vector<VolumeId> selected_volumes =
      MakeBudget(15).SelectVolumesToSleep(MakeCandidates());
  ASSERT_THAT(selected_volumes.size(), testing::AllOf(testing::Gt(0), testing::Lt(60)));
  EXPECT_THAT(selected_volumes, testing::Each(testing::Gt(60 - selected_volumes.size())));
}

TEST(StallBudgetTest, VolumeWithoutExpectedReadsSleepsWithoutBudget) {
  std::vector<SleepCandidate> candidates = MakeCandidates();
  candidates.push_back({.volume = 99});
  EXPECT_THAT(MakeBudget(0).SelectVolumesToSleep(candidates), testing::ElementsAre(99));
}

TEST(StallBudgetTest, WindowsWithinTheTargetIncreaseSleeping) {
  StallBudget budget = MakeBudget(15);
  const size_t initial_count = budget.SelectVolumesToSleep(MakeCandidates()).size();
  for (Duration elapsed{}; elapsed < 48h; elapsed += 1s) budget.Observe({1s, 15});
  EXPECT_GT(budget.SelectVolumesToSleep(MakeCandidates()).size(), initial_count);
}

TEST(StallBudgetTest, ViolatedWindowsReduceSleeping) {
  EXPECT_LT(MakeBudget(20, 1).SelectVolumesToSleep(MakeCandidates()).size(),
            MakeBudget(20).SelectVolumesToSleep(MakeCandidates()).size());
}

}  // namespace
}  // namespace spindown
