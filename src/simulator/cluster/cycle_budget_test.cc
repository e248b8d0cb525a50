#include <gtest/gtest.h>

#include "metadata/cycle_budget_record.h"
#include "metadata/records.h"
#include "simulator/cluster/simulated_cluster.h"

namespace spindown {
namespace {

TEST(ClusterCycleBudgetTest, NextLeaderContinuesTheStoredBudget) {
  VirtualWorld world;
  SimulatedClusterOptions options{.node_count = 4};
  options.controller_count = 1;
  SimulatedCluster cluster(world, options);
  const auto boot_and_get_credit = [&] {
    cluster.GetServer(1).power().Reset(ResetType::kForceRestart);
    world.RunFor(4min);
    return DecodeRecord<CycleBudgetRecord>(cluster.metadata().Get(MakeKey<CycleBudgetRecord>(1)))
        .value()
        .record.credits.at(0);
  };
  world.RunFor(10s);
  const double credit = boot_and_get_credit();
  cluster.KillController(0);
  cluster.StartController(0);
  world.RunFor(30s);
  EXPECT_NEAR(boot_and_get_credit(), credit - 1, 0.1);
}

}  // namespace
}  // namespace spindown
