#include "manager/state/cluster_view.h"

#include <gmock/gmock.h>

#include "runtime/virtual/virtual_process.h"

namespace spindown::manager {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(ClusterViewTest, UpdateReportsOnlyChangesOfDisksThatWereLookedUp) {
  VirtualWorld world(/*seed=*/1);
  VirtualProcess process(world, "manager:1");
  ClusterView cluster(process.runtime());
  NodeView node{.id = 3, .address = "node:3", .power_state = NodePowerState::kOn};
  node.disks.resize(3);
  EXPECT_THAT(cluster.UpdateNodes({&node, 1}), IsEmpty());
  EXPECT_EQ(cluster.ListDisks().size(), 3);
  EXPECT_TRUE(cluster.GetDisk({3, 0}).IsNodeRunning());
  const DiskStatus& disk = cluster.GetDisk({3, 1});

  node.disks[1].state = node.disks[2].state = DiskState::kIdle;
  EXPECT_THAT(cluster.UpdateNodes({&node, 1}), ElementsAre(DiskId{3, 1}));
  EXPECT_TRUE(disk.IsSpinning());
  EXPECT_TRUE(cluster.GetDisk({3, 2}).IsSpinning());
}

}  // namespace
}  // namespace spindown::manager
