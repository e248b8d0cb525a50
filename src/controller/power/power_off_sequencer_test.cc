#include "controller/testing/controller_fixture.h"

namespace spindown {
namespace {

using PowerOffTest = ControllerFixture;

TEST_F(PowerOffTest, NodePowersItselfOffAndIsNotTreatedAsFailed) {
  script.off_nodes = {5};
  world.RunFor(5min);
  ReplaceLeader();
  world.RunFor(5min);
  EXPECT_EQ(GetNodeState(5), NodePowerState::kOff);
  EXPECT_FALSE(GetServer(5).is_powered());
  EXPECT_EQ(GetServer(5).power_cut_count, 0);
  EXPECT_EQ(CountEvents("node_failed"), 0);
}

TEST_F(PowerOffTest, RestartedNodeIsNotPoweredOffImmediately) {
  script.off_nodes = {5};
  world.RunFor(20s);
  ASSERT_TRUE(Await(GetLeader().ApplyNodeAction(5, NodeAction::kRestart)));
  EXPECT_FALSE(WaitForNodeState(5, NodePowerState::kDraining, 9s));
  EXPECT_TRUE(WaitForNodeState(5, NodePowerState::kOff, 10s));
}

TEST_F(PowerOffTest, UnreportedStreamBlocksPowerOff) {
  const VolumeId volume = CreateVolume();
  AddStream(volume, 5, 6);
  script.off_nodes = {5};
  world.RunFor(1min);
  EXPECT_EQ(GetNodeState(5), NodePowerState::kDraining);
  RemoveStreams(volume);
  EXPECT_TRUE(WaitForNodeState(5, NodePowerState::kOff, 5s));
}

TEST_F(PowerOffTest, LastHomeStaysPoweredUntilTheVolumeSleeps) {
  const VolumeId volume = CreateVolume();
  script.off_nodes = {1, 2};
  world.RunFor(1min);
  EXPECT_TRUE(GetServer(1).is_powered() || GetServer(2).is_powered());
  ASSERT_TRUE(Await(GetLeader().SetVolumeSleeping(volume, true)));
  world.RunFor(15s);
  EXPECT_EQ(CountPoweredServers(), kNodeCount - 2);
}

TEST_F(PowerOffTest, LeavingHomePermitsNoPowerOff) {
  GetServer(1).leaving_home_node = 1;
  CreateVolume();
  script.off_nodes = {2};
  world.RunFor(1min);
  EXPECT_TRUE(GetServer(2).is_powered());
}

TEST_F(PowerOffTest, DamagedHomePermitsNoPowerOff) {
  GetServer(1).damaged_home_node = 1;
  CreateVolume();
  script.off_nodes = {2};
  world.RunFor(1min);
  EXPECT_TRUE(GetServer(2).is_powered());
}

TEST_F(PowerOffTest, OutdatedHomePermitsOnlyThePowerOffOfAnotherOutdatedOne) {
  const VolumeId volume = CreateVolume();
  GetServer(1).reports.at(volume).outdated_homes = {1};
  script.off_nodes = {2};
  world.RunFor(1min);
  EXPECT_TRUE(GetServer(2).is_powered());
  GetServer(1).reports.at(volume).outdated_homes = {1, 2};
  EXPECT_TRUE(WaitForNodeState(2, NodePowerState::kOff, 1min));
}

TEST_F(PowerOffTest, CancelledDrainInvalidatesThePermission) {
  GetServer(5).should_obey_power_off = false;
  script.off_nodes = {5};
  world.RunFor(10s);
  const Revision permitted_revision = GetServer(5).directive.power_off_revision;
  ASSERT_EQ(PeekRecord<NodeRecord>(metadata, 5).revision, permitted_revision);
  script.off_nodes = {};
  ASSERT_TRUE(WaitForNodeState(5, NodePowerState::kOn, 6s));
  EXPECT_GT(PeekRecord<NodeRecord>(metadata, 5).revision, permitted_revision);
}

TEST_F(PowerOffTest, FailureOfThePartnerRevokesThePermission) {
  CreateVolume();
  GetServer(2).should_obey_power_off = false;
  script.off_nodes = {2};
  world.RunFor(10s);
  GetServer(1).Crash();
  world.RunFor(2s);
  GetServer(2).should_obey_power_off = true;
  world.RunFor(20s);
  EXPECT_TRUE(GetServer(2).is_powered());
}

TEST_F(PowerOffTest, PartnerInMaintenancePermitsOnlyThePowerOffOfANodeInMaintenance) {
  CreateVolume();
  ASSERT_TRUE(Await(GetLeader().ApplyNodeAction(1, NodeAction::kStartMaintenance)));
  script.off_nodes = {2};
  EXPECT_FALSE(WaitForNodeState(2, NodePowerState::kOff, 1min));
  ASSERT_TRUE(Await(GetLeader().ApplyNodeAction(2, NodeAction::kStartMaintenance)));
  EXPECT_TRUE(WaitForNodeState(2, NodePowerState::kOff, 1min));
}

TEST_F(PowerOffTest, SilentPartnerPermitsNoPowerOffAndDelaysNoOtherNode) {
  config.controller.failure_timeout = 1min;
  ReplaceLeader();
  CreateVolume();
  world.RunFor(10s);
  GetServer(1).CutPower();
  script.off_nodes = {2};
  world.RunFor(20s);
  ASSERT_EQ(GetNodeState(1), NodePowerState::kOn);
  EXPECT_EQ(GetNodeState(2), NodePowerState::kDraining);
  script.off_nodes = {2, 5};
  EXPECT_TRUE(WaitForNodeState(5, NodePowerState::kOff, 15s));
  world.RunFor(1min);
  EXPECT_TRUE(GetServer(2).is_powered());
}

TEST_F(PowerOffTest, PowerOffContinuesWhenHeartbeatsOfThePartnerResume) {
  config.controller.failure_timeout = 1min;
  ReplaceLeader();
  CreateVolume();
  world.RunFor(10s);
  GetServer(1).process().Pause();
  script.off_nodes = {2};
  const auto is_off = [&] {
    return PeekRecord<NodeRecord>(metadata, 2).record.power_state == NodePowerState::kOff;
  };
  world.RunFor(20s);
  EXPECT_FALSE(is_off());
  GetServer(1).process().Resume();
  world.RunFor(3s);
  EXPECT_TRUE(is_off());
}

TEST_F(PowerOffTest, HomeCountsAfterAnUnplannedBootOnlyOnceItIsVerified) {
  const VolumeId volume = CreateVolume();
  NodeRecord record = PeekRecord<NodeRecord>(metadata, 1).record;
  record.unplanned_boot_id = record.boot_id;
  PutRecord(metadata, record);
  ReplaceLeader();
  script.off_nodes = {2};
  EXPECT_FALSE(WaitForNodeState(2, NodePowerState::kOff, 1min));
  VolumeReport& report = GetServer(GetEpoch(volume).manager).reports.at(volume);
  const VolumeState state = PeekRecord<VolumeState>(metadata, volume).record;
  for (const RunState& run : state.runs) {
    for (const HomeRecord& home : run.homes) {
      report.home_disks.push_back({.disk = home.disk, .verified_boot_id = record.boot_id});
    }
  }
  EXPECT_TRUE(WaitForNodeState(2, NodePowerState::kOff, 5s));
}

TEST_F(PowerOffTest, HeartbeatOfARestartedPartnerPermitsNoPowerOff) {
  config.controller.failure_timeout = 1min;
  ReplaceLeader();
  CreateVolume();
  world.RunFor(10s);
  GetServer(2).power().Reset(ResetType::kForceOff);
  script.off_nodes = {1};
  world.RunFor(20s);
  ASSERT_EQ(GetNodeState(1), NodePowerState::kDraining);
  GetServer(2).power().PowerOnImmediately();
  NodeRecord record = PeekRecord<NodeRecord>(metadata, 2).record;
  record.unplanned_boot_id = record.boot_id;
  PutRecord(metadata, record);
  EXPECT_FALSE(WaitForNodeState(1, NodePowerState::kOff, 1min));
}

TEST_F(PowerOffTest, UnverifiedHomeOfABlockedRecoveryDoesNotBlockPowerOff) {
  const VolumeId volume = CreateVolume();
  NodeRecord record = PeekRecord<NodeRecord>(metadata, 1).record;
  record.unplanned_boot_id = record.boot_id;
  PutRecord(metadata, record);
  ReplaceLeader();
  script.off_nodes = {2};
  world.RunFor(10s);
  VolumeReport& report = GetServer(GetEpoch(volume).manager).reports.at(volume);
  report.phase = ManagerPhase::kRecovering;
  report.blocked_reason = "recovery waits for n09";
  EXPECT_TRUE(WaitForNodeState(2, NodePowerState::kOff, 15s));
}

TEST_F(PowerOffTest, NextLeaderCompletesPowerOffFromEveryStep) {
  NodeId node = 0;
  for (const Duration delay : {0ms, 5ms, 15ms, 20ms, 30ms, 500ms, 3000ms}) {
    script.off_nodes.insert(++node);
    ASSERT_TRUE(world.RunUntil([&] {
      return PeekRecord<NodeRecord>(metadata, node).record.power_state == NodePowerState::kDraining;
    }));
    world.RunFor(delay);
    ReplaceLeader();
    world.RunFor(15s);
    EXPECT_EQ(GetNodeState(node), NodePowerState::kOff);
    EXPECT_EQ(CountPoweredServers(), kNodeCount - node);
  }
  EXPECT_EQ(CountEvents("node_failed"), 0);
}

}  // namespace
}  // namespace spindown
