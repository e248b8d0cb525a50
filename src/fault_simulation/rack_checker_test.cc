#include "fault_simulation/rack_checker.h"

#include <gtest/gtest.h>

namespace spindown::fault_simulation {
namespace {

// Device 0 is a disk, and device 1 is a log device.
NodeObservation MakeNode(DiskState disk_state, DiskState log_device_state) {
  NodeObservation node;
  node.record.devices.resize(2);
  node.record.devices[1].dedicated_log_size = kMiB;
  node.disks.resize(2);
  node.disks[0].state = disk_state;
  node.disks[1].state = log_device_state;
  return node;
}

TEST(RackCheckerTest, LogDeviceIsUsableForStreamsOnly) {
  ClusterObservation cluster;
  cluster.nodes[1] = MakeNode(DiskState::kFailed, DiskState::kIdle);
  cluster.nodes[2] = MakeNode(DiskState::kIdle, DiskState::kFailed);
  cluster.nodes[3] = MakeNode(DiskState::kFailed, DiskState::kFailed);
  const UsableNodes nodes = ListUsableNodes(cluster);
  EXPECT_EQ(nodes.for_homes, std::vector<NodeId>{2});
  EXPECT_EQ(nodes.for_streams, (std::vector<NodeId>{1, 2}));
}

}  // namespace
}  // namespace spindown::fault_simulation
