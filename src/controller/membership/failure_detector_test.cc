#include "controller/testing/controller_fixture.h"

namespace spindown {
namespace {

using FailureDetectorTest = ControllerFixture;

TEST_F(FailureDetectorTest, RefusedConnectionIsDetectedBeforeTheTimeout) {
  GetServer(4).Crash();
  EXPECT_TRUE(WaitForNodeState(4, NodePowerState::kFailed, 1100ms));
}

TEST_F(FailureDetectorTest, PausedNodeFailsAndReturns) {
  GetServer(4).process().Pause();
  ASSERT_TRUE(WaitForNodeState(4, NodePowerState::kFailed, 2100ms));
  GetServer(4).process().Resume();
  EXPECT_TRUE(WaitForNodeState(4, NodePowerState::kOn, 1s));
}

TEST_F(FailureDetectorTest, SilentNodeFailsAtItsTimeoutWhateverThePhaseOfItsHeartbeats) {
  for (const NodeId id : {2, 3, 4, 5}) {
    GetServer(id).process().Pause();
    ASSERT_TRUE(WaitForNodeState(id, NodePowerState::kFailed, 2100ms));
    const NodeLifecycle& lifecycle = GetLeader().cluster().GetNode(id).lifecycle;
    const Duration silence = lifecycle.state_change_time() - lifecycle.heartbeat_time();
    EXPECT_GE(silence, 1750ms);
    EXPECT_LE(silence, 1815ms);
    GetServer(id).process().Resume();
    world.RunFor(1min);
  }
}

TEST_F(FailureDetectorTest, PauseOfTheControllerFailsNoNode) {
  for (const auto& controller : controllers) controller->process.Pause();
  world.RunFor(30s);
  for (const auto& controller : controllers) controller->process.Resume();
  world.RunFor(10s);
  EXPECT_FALSE(world.probes().hit_counts().contains("controller.node_failed"));
}

// Lets the `processes` run only briefly, after pauses that grow to 4 s.
void StarveProcesses(VirtualWorld& world, const std::vector<VirtualProcess*>& processes) {
  for (const Duration pause : {1200ms, 2000ms, 3000ms, 4000ms, 1000ms, 4000ms}) {
    for (VirtualProcess* process : processes) process->Pause();
    world.RunFor(pause);
    for (VirtualProcess* process : processes) process->Resume();
    world.RunFor(300ms);
  }
}

TEST_F(FailureDetectorTest, LateHeartbeatsExtendOnlyTheTimeoutOfTheirNodeAndOnlyForAWhile) {
  StarveProcesses(world, {&GetServer(4).process()});
  EXPECT_FALSE(world.probes().hit_counts().contains("controller.node_failed"));
  GetServer(5).process().Pause();
  EXPECT_TRUE(WaitForNodeState(5, NodePowerState::kFailed, 2100ms));
  world.RunFor(30s);
  GetServer(4).process().Pause();
  EXPECT_TRUE(WaitForNodeState(4, NodePowerState::kFailed, 2100ms));
}

TEST_F(FailureDetectorTest, SlowNodeThatFallsSilentFailsWithinFourTimeouts) {
  StarveProcesses(world, {&GetServer(4).process()});
  GetServer(4).process().Pause();
  EXPECT_TRUE(WaitForNodeState(4, NodePowerState::kFailed, 7300ms));
}

TEST_F(FailureDetectorTest, SuddenStallOfNearlyAllNodesFailsNone) {
  for (NodeId id = 3; id <= kNodeCount; ++id) GetServer(id).process().Pause();
  world.RunFor(5s);
  for (NodeId id = 3; id <= kNodeCount; ++id) GetServer(id).process().Resume();
  world.RunFor(5s);
  EXPECT_FALSE(world.probes().hit_counts().contains("controller.node_failed"));
}

TEST_F(FailureDetectorTest, NodeThatDiedWithTheLeaderIsDetected) {
  GetServer(4).Crash();
  ReplaceLeader();
  EXPECT_EQ(GetNodeState(4), NodePowerState::kFailed);
}

TEST_F(FailureDetectorTest, NodeThatOnlyStreamNamesIsLoadedAndMonitored) {
  const VolumeId volume = CreateVolume();
  PutRecord(metadata, NodeRecord{.id = 11, .address = "n11:1", .disk_count = 1, .boot_id = 1});
  AddStream(volume, 1, 11);
  GetServer(1).reports[volume].layout_revision = metadata.revision();
  world.RunFor(5s);
  EXPECT_EQ(GetNodeState(11), NodePowerState::kFailed);
  EXPECT_EQ(GetLeader().cluster().nodes().at(11).SumOccupancy().stream_count, 1);
}

TEST_F(FailureDetectorTest, OnlyTheChangedViewIsSent) {
  const uint32_t initial_count = GetServer(1).received_view_count;
  GetServer(4).Crash();
  world.RunFor(20s);
  EXPECT_EQ(GetServer(1).received_view_count, initial_count + 1);
  EXPECT_EQ(GetServer(1).views[4].power_state, NodePowerState::kFailed);
}

}  // namespace
}  // namespace spindown
