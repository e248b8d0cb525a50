#include <gtest/gtest.h>

#include "simulator/cluster/snapshot_fixture.h"

namespace spindown {
namespace {

using ManagerStopTest = SnapshotTest;

// A sanitizer detects a cancelled reclaim that outlives the Preserver.
TEST_F(ManagerStopTest, ReclaimThatAwaitsAPreservationIsCancelled) {
  constexpr ByteRange kRange{0, 4 * kMiB};  // Several batches of the Preserver.
  Config config = MakeSmallConfig(kGiB);
  config.disk.log_capacity = 512 * kMiB;
  config.policy.name = "always-on";
  config.manager.lazy_reclaim_age = 10s;
  StartCluster(config, {{.name = "share", .size = 64 * kMiB}});
  ASSERT_TRUE(Fill("share", kRange, 'a'));
  Await(Sleep(2min));
  ASSERT_TRUE(CreateSnapshot("share@old"));
  ASSERT_TRUE(Fill("share", kRange, 'b'));
  // Only the reclaim of that write starts a preservation. It still waits after the first batch.
  ASSERT_TRUE(world_.RunUntil(
      [&] { return world_.probes().hit_counts().contains("snapshot.unit_preserved"); }, 10min));
  CutPower();
  EXPECT_TRUE(IsFilled("share@old", kRange, 'a'));
  EXPECT_TRUE(IsFilled("share", kRange, 'b'));
}

}  // namespace
}  // namespace spindown
