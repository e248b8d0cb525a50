#include "fault_simulation/fault_simulation.h"

#include <gtest/gtest.h>

#include "fault_simulation/seed_runner.h"

namespace spindown::fault_simulation {
namespace {

TEST(FaultSimulationTest, SeedGivesTheSameResultInAnotherProcess) {
  uint64_t result_count = 0;
  ASSERT_TRUE(RunSeeds({.first_seed = 1, .seed_count = 10}, 2, [&](const SeedResult& result) {
    ++result_count;
    EXPECT_GT(result.request_count, 0);
    EXPECT_EQ(result, SimulateSeed(result.seed));
  }));
  EXPECT_EQ(result_count, 10);
}

}  // namespace
}  // namespace spindown::fault_simulation
