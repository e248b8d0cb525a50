#include "controller/testing/controller_fixture.h"

namespace spindown {
namespace {

using BootTest = ControllerFixture;

TEST_F(BootTest, BootsAreStaggered) {
  config.controller.boot_interval = 3s;
  script.off_nodes = {5, 6, 7};
  world.RunFor(20s);
  script.off_nodes = {};
  ASSERT_TRUE(world.RunUntil([&] { return CountPoweredServers() == 8; }, 6s));
  world.RunFor(2s);
  EXPECT_EQ(CountPoweredServers(), 8);
  EXPECT_TRUE(WaitForNodeState(7, NodePowerState::kOn, 70s));
}

TEST_F(BootTest, CrashedNodeIsResetAfterTheDelay) {
  GetServer(4).Crash();
  world.RunFor(25s);
  EXPECT_EQ(GetServer(4).power_cut_count, 0);
  EXPECT_TRUE(WaitForNodeState(4, NodePowerState::kOn, 80s));
  EXPECT_EQ(GetServer(4).power_cut_count, 1);
}

TEST_F(BootTest, PausedOrPartitionedNodeIsNeverReset) {
  GetServer(4).process().Pause();
  world.fabric().Isolate(GetServer(5).address());
  world.RunFor(5min);
  EXPECT_THAT(servers, testing::Each(testing::Field(&FakeServer::power_cut_count, 0)));
}

TEST_F(BootTest, NodeThatIsRemovedDuringItsLivenessCheckIsNotReset) {
  world.fabric().Isolate(GetServer(4).address());
  GetServer(4).Crash();
  ASSERT_TRUE(WaitForNodeState(4, NodePowerState::kFailed, 20s));
  // The heartbeat request that precedes the reset times out after 1 s.
  world.RunFor(config.controller.reset_delay + 800ms);
  ASSERT_TRUE(Await(GetLeader().ApplyNodeAction(4, NodeAction::kRemove)));
  world.RunFor(5min);
  EXPECT_EQ(CountEvents("node_reset"), 0);
  EXPECT_FALSE(GetServer(4).is_powered());
}

TEST_F(BootTest, SilentBmcFailsTheBootUntilItAnswers) {
  script.off_nodes = {5};
  world.RunFor(20s);
  GetServer(5).is_bmc_silent = true;
  script.off_nodes = {};
  ASSERT_TRUE(WaitForNodeState(5, NodePowerState::kFailed, 20s));
  GetServer(5).is_bmc_silent = false;
  EXPECT_TRUE(WaitForNodeState(5, NodePowerState::kOn, 2min));
}

TEST_F(BootTest, ServerThatDoesNotBootIsRetriedWithBackoff) {
  script.off_nodes = {5};
  world.RunFor(20s);
  GetServer(5).can_start = false;
  script.off_nodes = {};
  ASSERT_TRUE(WaitForNodeState(5, NodePowerState::kFailed, 3min));
  world.RunFor(30min);
  EXPECT_THAT(CountEvents("node_reset"), testing::AllOf(testing::Gt(3), testing::Lt(9)));
  GetServer(5).can_start = true;
  EXPECT_TRUE(WaitForNodeState(5, NodePowerState::kOn, 10min));
}

TEST_F(BootTest, ResetDoesNotInterruptTheBootAfterPowerReturns) {
  GetServer(4).power().SetMainsPower(false);
  ASSERT_TRUE(world.RunUntil([&] { return CountEvents("boot_failed") > 0; }, 5min));
  world.RunFor(10s);
  const uint32_t power_cut_count = GetServer(4).power_cut_count;
  const auto reset_count = CountEvents("node_reset");
  GetServer(4).power().SetMainsPower(true);
  ASSERT_TRUE(WaitForNodeState(4, NodePowerState::kOn, 5min));
  EXPECT_EQ(CountEvents("node_reset"), reset_count);
  EXPECT_EQ(GetServer(4).power_cut_count, power_cut_count);
}

TEST_F(BootTest, NextLeaderDoesNotInterruptBoot) {
  GetServer(4).Crash();
  world.RunFor(40s);
  ReplaceLeader();
  ASSERT_TRUE(WaitForNodeState(4, NodePowerState::kBooting, 2s));
  EXPECT_TRUE(WaitForNodeState(4, NodePowerState::kOn, 60s));
  EXPECT_EQ(GetServer(4).power_cut_count, 1);
}

TEST_F(BootTest, NextLeaderCountsABootBehindASilentBmcAgainstTheCap) {
  script.off_nodes = {5, 6};
  world.RunFor(20s);
  ASSERT_TRUE(Await(GetLeader().SetCap({.cap = {.max_machine_count = 9}})));
  script.off_nodes = {6};
  ASSERT_TRUE(WaitForNodeState(5, NodePowerState::kBooting, 10s));
  GetServer(5).is_bmc_silent = true;
  ReplaceLeader();
  script.off_nodes = {5};
  EXPECT_FALSE(world.RunUntil([&] { return CountPoweredServers() > 9; }, 3min));
  EXPECT_EQ(GetNodeState(6), NodePowerState::kOn);
}

TEST_F(BootTest, BootIsCancelledIfAnotherServerFillsTheCapDuringItsCommit) {
  script.off_nodes = {5, 6};
  world.RunFor(20s);
  ASSERT_TRUE(Await(GetLeader().SetCap({.cap = {.max_machine_count = 9}})));
  metadata.SetFaults({.should_drop_commit_responses = true});
  script.off_nodes = {6};
  GetServer(7).has_failed_disk = true;  // Triggers a plan while the term is still confirmed.
  ASSERT_TRUE(world.RunUntil(
      [&] { return PeekRecord<NodeRecord>(metadata, 5).record.commanded_boot_id > 0; }, 10s));
  metadata.SetFaults({});
  GetServer(6).should_obey_power_off = false;
  GetServer(6).power().PowerOnImmediately();
  ASSERT_EQ(CountPoweredServers(), 9);
  EXPECT_FALSE(world.RunUntil([&] { return CountPoweredServers() > 9; }, 20s));
  GetServer(6).should_obey_power_off = true;
  EXPECT_TRUE(WaitForNodeState(5, NodePowerState::kOn, 2min));
}

TEST_F(BootTest, ServerThatStayedOffBehindASilentBmcTakesNoSlotOfTheCap) {
  script.off_nodes = {5, 6};
  world.RunFor(20s);
  ASSERT_TRUE(Await(GetLeader().SetCap({.cap = {.max_machine_count = 9}})));
  GetServer(5).is_bmc_silent = true;
  ReplaceLeader();
  script.off_nodes = {5};
  EXPECT_TRUE(WaitForNodeState(6, NodePowerState::kOn, 2min));
}

TEST_F(BootTest, BootAndRestartWaitForTheWattsOfAllSpinUps) {
  script.off_nodes = {2, 3, 4, 5, 6, 7, 8, 9, 10};
  world.RunFor(20s);
  constexpr double kBootWatts = 120 + (2 * 13);
  ASSERT_TRUE(Await(GetLeader().SetCap({.cap = {.max_watts = (9 * 10) + kBootWatts - 1}})));
  EXPECT_FALSE(Await(GetLeader().ApplyNodeAction(1, NodeAction::kRestart)));
  script.off_nodes = {1, 3, 4, 5, 6, 7, 8, 9, 10};
  world.RunFor(2min);
  EXPECT_EQ(CountPoweredServers(), 0);
  ASSERT_TRUE(Await(GetLeader().SetCap({.cap = {.max_watts = (9 * 10) + kBootWatts}})));
  EXPECT_TRUE(WaitForNodeState(2, NodePowerState::kOn, 70s));
}

TEST_F(BootTest, ExternalRestartWaitsForTheWattsOfABoot) {
  script.off_nodes = {3, 4, 5, 6, 7, 8, 9, 10};
  world.RunFor(20s);
  constexpr double kBootWatts = 120 + (2 * 13);
  ASSERT_TRUE(Await(GetLeader().SetCap({.cap = {.max_watts = (9 * 10) + kBootWatts}})));
  EXPECT_FALSE(Await(GetLeader().ApplyNodeAction(1, NodeAction::kPrepareRestart)));
  EXPECT_EQ(PeekRecord<NodeRecord>(metadata, 1).record.restart_boot_id, 0);

  const auto preparation = GetLeader().ApplyNodeAction(1, NodeAction::kPrepareRestart);
  world.RunFor(10s);
  EXPECT_FALSE(preparation.is_ready());
  script.off_nodes.insert(2);
  EXPECT_TRUE(Await(preparation));
}

TEST_F(BootTest, RestartOfAnUnpoweredServerNeedsASlotEvenIfItsNodeCountsAsRunning) {
  config.controller.failure_timeout = 1h;
  ReplaceLeader();
  GetServer(10).power().Reset(ResetType::kForceOff);
  ASSERT_TRUE(Await(GetLeader().SetCap({.cap = {.max_machine_count = 9}})));
  world.RunFor(15s);
  ASSERT_EQ(GetNodeState(10), NodePowerState::kOn);
  EXPECT_FALSE(Await(GetLeader().ApplyNodeAction(10, NodeAction::kRestart)));
  EXPECT_EQ(CountPoweredServers(), 9);
}

// The graceful restart of n02 waits for room in a watt cap.
class WaitingRestartTest : public ControllerFixture {
 protected:
  Future<Result<>> StartRestart() {
    CreateVolume();
    script.preferred_manager = 3;
    EXPECT_TRUE(Await(GetLeader().SetCap({.cap = {.max_watts = 10 * 124}})));
    const auto restart = GetLeader().ApplyNodeAction(2, NodeAction::kRestartGracefully);
    world.RunFor(20s);
    EXPECT_FALSE(restart.is_ready());
    return restart;
  }
  void ExpectNoResetOnceTheCapHasRoom() {
    script.off_nodes = {9, 10};
    world.RunFor(30s);
    EXPECT_EQ(GetServer(2).power_cut_count, 0);
  }
};

TEST_F(WaitingRestartTest, UndrainCancelsIt) {
  const auto restart = StartRestart();
  ASSERT_TRUE(Await(GetLeader().ApplyNodeAction(2, NodeAction::kUndrain)));
  ExpectNoResetOnceTheCapHasRoom();
  EXPECT_FALSE(Await(restart));
}

TEST_F(WaitingRestartTest, CrashOfThePartnerDelaysIt) {
  StartRestart();
  GetServer(1).Crash();
  ExpectNoResetOnceTheCapHasRoom();
}

}  // namespace
}  // namespace spindown
