#include <gtest/gtest.h>

#include "simulator/cluster/snapshot_fixture.h"

namespace spindown {
namespace {

using SnapshotGrowthTest = SnapshotTest;

TEST_F(SnapshotGrowthTest, StoreGrowsWithTheDefaultDiskCapacityWhileHomesAreDown) {
  Config config{.node = {.disk_count = 1}};
  config.policy.name = "always-on";
  StartCluster(config, {{.name = "share", .size = kGiB, .replica_count = 3}});
  Await(Sleep(1min));
  ASSERT_TRUE(CreateSnapshot("share@old"));
  const uint64_t initial_size = GetVolume().record->GetPlacedSize(kSnapshotStoreOffset);
  for (const NodeId node : {3, 4}) {
    cluster_->GetServer(node).SetBmcResponsive(false);
    cluster_->GetServer(node).ApplyBmcReset(ResetType::kForceOff);
    Await(Sleep(30s));
  }

  const auto connection = Open("share");
  const Payload data = Payload::FromBytes(std::string(kSectorSize, 'a'));
  for (uint64_t offset = 0; offset <= initial_size; offset += kUnitSize) {
    ASSERT_TRUE(Await(connection->Write(offset, data))) << offset;
  }
  for (const RunPlacement& run : GetVolume().record->runs) EXPECT_GT(run.range.length, 0);
}

}  // namespace
}  // namespace spindown
