#include "controller/testing/controller_fixture.h"

namespace spindown {
namespace {

class OffNodeMonitorTest : public ControllerFixture {
 protected:
  static constexpr NodeId kNode = 5;

  void PowerOffNode() {
    script.off_nodes = {kNode};
    ASSERT_TRUE(WaitForNodeState(kNode, NodePowerState::kOff, 1min));
    world.RunFor(1min);
  }
};

TEST_F(OffNodeMonitorTest, NextLeaderKnowsTheFailedDisks) {
  GetServer(kNode).has_failed_disk = true;
  PowerOffNode();
  ReplaceLeader();
  EXPECT_EQ(GetLeader().cluster().GetDiskState({kNode, 0}), DiskState::kFailed);
  EXPECT_EQ(GetLeader().cluster().GetDiskState({kNode, 1}), DiskState::kOff);
}

TEST_F(OffNodeMonitorTest, ServerThatDiesBetweenRegistrationAndFirstHeartbeatFails) {
  PowerOffNode();
  NodeRecord record = PeekRecord<NodeRecord>(metadata, kNode).record;
  ++record.boot_id;
  record.power_state = NodePowerState::kOn;
  PutRecord(metadata, record);
  GetServer(kNode).is_bmc_silent = true;
  EXPECT_TRUE(WaitForNodeState(kNode, NodePowerState::kFailed, 30min));
}

}  // namespace
}  // namespace spindown
