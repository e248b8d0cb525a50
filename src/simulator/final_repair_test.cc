#include "simulator/final_repair.h"

#include <gtest/gtest.h>

#include "simulator/final_reclaim.h"

namespace spindown {
namespace {

// Eight copies of 1 GiB share a disk of 3 MiB/s, so none completes within the progress timeout.
class SlowRepairTest : public testing::Test {
 protected:
  void SetUp() override {
    for (int index = 0; index < 8; ++index) {
      ASSERT_TRUE(world_.RunToCompletion(cluster_.CreateVolumes(
          {{.name = fmt::format("data{}", index), .size = kGiB, .is_preallocated = true}})));
    }
    cluster_.AddServer();
    world_.RunFor(1min);
    cluster_.GetServer(2).power().SetMainsPower(false);
    world_.RunFor(3min);
    SimulatedGateway gateway(cluster_, "gateway:1");
    const auto volume = world_.RunToCompletion(gateway.client->Open("data0")).value();
    ASSERT_TRUE(world_.RunToCompletion(volume->WriteZeros({0, 4 * kKiB})));
    ASSERT_GT(GetRemainingCopyBytes(), 7 * kGiB);
  }

  uint64_t GetRemainingCopyBytes() {
    world_.RunFor(10s);  // The reports lag behind the managers.
    return SumRemainingCopyBytes(cluster_.FindLeader()->observation());
  }

  static Config BuildConfig() {
    Config config;
    config.node.disk_count = 1;
    config.disk.extent_size = kGiB;
    config.disk.transfer_mib_per_second = 3;
    config.controller.repair_delay = 0s;
    return config;
  }

  VirtualWorld world_;
  SimulatedCluster cluster_{
      world_, {.config = BuildConfig(), .node_count = 2, .storage = {.holds_tags = true}}};
};

TEST_F(SlowRepairTest, AuditWaitsWhileCopiesAdvance) {
  EXPECT_TRUE(world_.RunToCompletion(WaitForRepairs(cluster_)).unplaceable_runs.empty());
  EXPECT_EQ(GetRemainingCopyBytes(), 0);
}

TEST_F(SlowRepairTest, FinalReclaimWaitsWhileCopiesAdvance) {
  EXPECT_EQ(world_.RunToCompletion(ReclaimEverything(cluster_)), 0);
}

}  // namespace
}  // namespace spindown
