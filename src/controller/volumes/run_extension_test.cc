#include "controller/volumes/run_extension.h"

#include "controller/testing/controller_fixture.h"

namespace spindown {
namespace {

using RunExtensionTest = ControllerFixture;

TEST_F(RunExtensionTest, StoreGrowsWithinOneRackOnlyAfterAFailureElsewhere) {
  for (const NodeId id : {1, 2, 3}) {
    GetServer(id).power().Reset(ResetType::kForceOff);
    NodeRecord node = PeekRecord<NodeRecord>(metadata, id).record;
    node.rack = id == 3 ? "r2" : "r1";
    node.home_capacity = kGiB;
    PutRecord(metadata, node);
    GetServer(id).power().PowerOnImmediately();
  }
  world.RunFor(10s);
  const ClusterState& cluster = GetLeader().cluster();
  const RunPlacement one_rack{{0, kMiB}, {{1, 0}, {2, 0}}};
  const RunPlacement two_racks{{kMiB, kMiB}, {{1, 0}, {3, 0}}};

  VolumeRecord record{.runs = {one_rack, two_racks}};
  ASSERT_TRUE(ExtendStoreInPlace(record, kMiB, cluster));
  EXPECT_EQ(record.runs.back().disks, two_racks.disks);

  record.runs = {one_rack};
  EXPECT_FALSE(ExtendStoreInPlace(record, kMiB, cluster));
  GetServer(3).Crash();
  ASSERT_TRUE(WaitForNodeState(3, NodePowerState::kFailed, 1min));
  EXPECT_TRUE(ExtendStoreInPlace(record, kMiB, cluster));
}

}  // namespace
}  // namespace spindown
