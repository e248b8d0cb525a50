#include <array>

#include "controller/testing/controller_fixture.h"
#include "controller/volumes/volume_status.h"

namespace spindown {
namespace {

class CapTest : public ControllerFixture {
 protected:
  CapTest() { script.off_nodes_under_cap = {8, 9, 10}; }

  CapOutcome SetCap(const CapRequest& request) {
    return Await(GetLeader().SetCap(request)).value();
  }
  bool ExceedsMachineCount(uint32_t count, Duration duration) {
    return world.RunUntil([&] { return CountPoweredServers() > count; }, duration);
  }
  bool WaitForPoweredCount(uint32_t count) {
    const ClusterState& cluster = GetLeader().cluster();
    return world.RunUntil([&] { return cluster.CountPoweredNodes() == count; }, 1h);
  }
  VolumeReport& GetReport(VolumeId volume) {
    return GetServer(GetEpoch(volume).manager).reports.at(volume);
  }
  // Leaves n04 failed and off under a full cap of 7 machines, which n07 leaves first.
  void ForceOffCrashedServer() {
    script.off_nodes_under_cap = {4, 9, 10};
    GetServer(4).Crash();
    ASSERT_TRUE(WaitForNodeState(4, NodePowerState::kFailed, 2s));
    SetCap({.cap = {.max_machine_count = 7}});
    script.off_nodes_by_machine_cap = {{7, 6}};
    world.RunFor(5min);
    ASSERT_FALSE(GetServer(4).is_powered());
  }
  void BlockRecovery(VolumeId volume, NodeId needed_node) {
    GetReport(volume).phase = ManagerPhase::kRecovering;
    GetReport(volume).needed_nodes = {needed_node};
  }
};

TEST_F(CapTest, ShedRoundsUpAndCompletesWhenTheServersAreOff) {
  const CapOutcome outcome = SetCap({.shed_percent = 21});
  EXPECT_EQ(outcome.obstacle, "");
  EXPECT_EQ(outcome.cap.max_machine_count, 7);
  EXPECT_THAT(outcome.powered_off_nodes, testing::ElementsAre(8, 9, 10));
  EXPECT_EQ(CountPoweredServers(), 7);
  EXPECT_DOUBLE_EQ(outcome.watts_before - outcome.watts_after, 3 * (95 + 2 * 2 - 10));
}

TEST_F(CapTest, RepeatedShedChangesNothingEvenAfterFailover) {
  SetCap({.shed_percent = 30});
  ReplaceLeader();
  const CapOutcome outcome = SetCap({.shed_percent = 30});
  EXPECT_EQ(outcome.cap.max_machine_count, 7);
  EXPECT_EQ(outcome.obstacle, "");
  EXPECT_EQ(CountEvents("cap_set"), 1);
}

TEST_F(CapTest, ShedCompletesOnBmcReadingsIfTheMetadataStoreStalls) {
  const auto shed = GetLeader().SetCap({.shed_percent = 30});
  world.RunFor(500ms);
  metadata.SetFaults({.is_unavailable = true});
  EXPECT_EQ(world.RunToCompletion(shed, 10s).value().powered_after, 7);
}

TEST_F(CapTest, DryRunChangesNothing) {
  const CapOutcome outcome = SetCap({.shed_percent = 30, .is_dry_run = true});
  EXPECT_THAT(outcome.powered_off_nodes, testing::ElementsAre(8, 9, 10));
  world.RunFor(1min);
  EXPECT_EQ(CountPoweredServers(), kNodeCount);
}

TEST_F(CapTest, UnreachableCapGoesAsFarAsPossibleAndNamesTheObstacle) {
  script.cap_obstacle = "two servers must hold the logs";
  const CapOutcome outcome = SetCap({.cap = {.max_machine_count = 1}});
  EXPECT_EQ(outcome.powered_after, 7);
  EXPECT_EQ(outcome.obstacle, script.cap_obstacle);
}

TEST_F(CapTest, StuckDrainIsNamedAsTheObstacle) {
  AddStream(CreateVolume(), 3, 9);
  EXPECT_EQ(SetCap({.shed_percent = 30}).obstacle, "n09 holds 1 log streams");
}

TEST_F(CapTest, ExchangeUnderHardCapPowersOffFirst) {
  SetCap({.shed_percent = 30});
  script.off_nodes_under_cap = {5, 6, 7};
  EXPECT_FALSE(ExceedsMachineCount(7, 2min));
  EXPECT_EQ(GetNodeState(10), NodePowerState::kOn);
}

TEST_F(CapTest, ServerThatDoesNotRestartIsForcedOffBeforeItsReplacementBoots) {
  SetCap({.shed_percent = 30});
  GetServer(4).can_start = false;
  GetServer(4).Crash();
  ASSERT_TRUE(WaitForNodeState(4, NodePowerState::kFailed, 2s));
  script.off_nodes_under_cap = {4, 9, 10};
  EXPECT_FALSE(ExceedsMachineCount(7, 4min));
  EXPECT_EQ(GetNodeState(8), NodePowerState::kOn);
}

TEST_F(CapTest, CrashedServerIsResetInItsOwnSlotAtOnce) {
  SetCap({.shed_percent = 30});
  GetServer(4).Crash();
  ASSERT_TRUE(WaitForNodeState(4, NodePowerState::kFailed, 2s));
  script.off_nodes_under_cap = {4, 9, 10};
  EXPECT_FALSE(ExceedsMachineCount(7, 65s));
  EXPECT_EQ(GetServer(4).start_count, 2);
}

TEST_F(CapTest, RestartPowersAnotherServerOffFirst) {
  SetCap({.shed_percent = 30});
  script.off_nodes_by_machine_cap = {{7, 6}};
  const auto restart = GetLeader().ApplyNodeAction(9, NodeAction::kRestart);
  EXPECT_FALSE(ExceedsMachineCount(7, 3min));
  EXPECT_TRUE(Await(restart));
}

TEST_F(CapTest, RestartOfAServerThatShutsDownDoesNotDelayTheShed) {
  const auto shed = GetLeader().SetCap({.shed_percent = 30});
  ASSERT_TRUE(WaitForNodeState(9, NodePowerState::kOff, 5s));
  GetLeader().ApplyNodeAction(9, NodeAction::kRestart);
  EXPECT_LT(Await(shed).value().elapsed, 10s);
}

TEST_F(CapTest, RestartOfADrainingServerDoesNotRetakeItsSlot) {
  const auto shed = GetLeader().SetCap({.shed_percent = 30});
  ASSERT_TRUE(world.RunUntil([&] {
    return PeekRecord<NodeRecord>(metadata, 9).record.power_state == NodePowerState::kOff;
  }));
  ASSERT_EQ(GetNodeState(9), NodePowerState::kDraining);
  GetLeader().ApplyNodeAction(9, NodeAction::kRestart);
  world.RunFor(10s);
  EXPECT_FALSE(ExceedsMachineCount(7, 1min));
}

TEST_F(CapTest, FailedServerWithNeededLogGetsRoomInTheCap) {
  AddStream(CreateVolume(), 3, 4);
  ASSERT_TRUE(Await(GetLeader().ApplyNodeAction(4, NodeAction::kPowerCut)));
  script.off_nodes_under_cap = {4, 9, 10};
  SetCap({.cap = {.max_machine_count = 7}});
  script.off_nodes_by_machine_cap = {{7, 6}};
  EXPECT_FALSE(ExceedsMachineCount(7, 3min));
  EXPECT_EQ(GetServer(4).start_count, 2);
}

TEST_F(CapTest, LoggerThatCrashesBeforeTheCapIsMetIsResetInItsOwnSlot) {
  AddStream(CreateVolume(), 3, 4);
  script.cap_obstacle = "no logger can drain";
  ASSERT_EQ(SetCap({.cap = {.max_machine_count = 6}}).powered_after, 7);
  GetServer(4).Crash();
  EXPECT_FALSE(ExceedsMachineCount(7, 15s));
  GetServer(3).Crash();
  EXPECT_FALSE(ExceedsMachineCount(7, 70s));
  EXPECT_EQ(GetNodeState(3), NodePowerState::kOn);
  EXPECT_EQ(GetNodeState(4), NodePowerState::kOn);
}

TEST_F(CapTest, CrashedLoggerIsForcedOffOnlyAfterItsStreamsAreRelogged) {
  const VolumeId volume = CreateVolume();
  AddStream(volume, 3, 9);
  GetLeader().SetCap({.shed_percent = 30});
  world.RunFor(2s);
  GetServer(9).Crash();
  world.RunFor(15s);
  EXPECT_TRUE(GetServer(9).is_powered());
  RemoveStreams(volume);
  world.RunFor(5s);
  EXPECT_FALSE(ExceedsMachineCount(7, 5min));
}

TEST_F(CapTest, LoggerThatLosesPowerDoesNotBootAboveTheCap) {
  AddStream(CreateVolume(), 3, 4);
  script.cap_obstacle = "no logger can drain";
  SetCap({.cap = {.max_machine_count = 6}});
  GetServer(4).power().Reset(ResetType::kForceOff);
  EXPECT_FALSE(ExceedsMachineCount(6, 10min));
}

TEST_F(CapTest, ForcedOffServerIsExchangedForARecovery) {
  const VolumeId volume = CreateVolume();
  ForceOffCrashedServer();
  BlockRecovery(volume, 4);
  EXPECT_FALSE(ExceedsMachineCount(7, 2min));
  EXPECT_EQ(GetServer(4).start_count, 2);
}

TEST_F(CapTest, StatusNamesTheCapIfNoExchangeIsPossible) {
  const VolumeId volume = CreateVolume();
  ForceOffCrashedServer();
  script.off_nodes_by_machine_cap = {};
  script.cap_obstacle = "no logger can drain";
  BlockRecovery(volume, 4);
  EXPECT_FALSE(ExceedsMachineCount(7, 2min));
  const LeaderView& view = GetLeader().view();
  EXPECT_THAT(GetVolumeStatus(view, view.cluster.volumes().at(volume)).blocked_reason,
              testing::HasSubstr("n04, which the power cap keeps off"));
}

TEST_F(CapTest, ForcedOffServerIsExchangedForAReadButNotForReclaim) {
  const VolumeId volume = CreateVolume();
  ForceOffCrashedServer();
  GetReport(volume).needed_nodes = {4};
  world.RunFor(2min);
  EXPECT_EQ(GetServer(4).start_count, 1);
  GetReport(volume).home_disks = {{.disk = {4, 0}, .waiting_request_count = 1}};
  EXPECT_FALSE(ExceedsMachineCount(7, 2min));
  EXPECT_EQ(GetServer(4).start_count, 2);
}

TEST_F(CapTest, NeededServerThatDoesNotBootReleasesItsSlotAndIsRetried) {
  const VolumeId volume = CreateVolume();
  ForceOffCrashedServer();
  GetServer(4).can_start = false;
  BlockRecovery(volume, 4);
  ASSERT_TRUE(WaitForNodeState(7, NodePowerState::kOff, 1min));
  ASSERT_TRUE(WaitForNodeState(7, NodePowerState::kOn, 10min));
  GetServer(4).can_start = true;
  const BootId boot_id = PeekRecord<NodeRecord>(metadata, NodeId{4}).record.boot_id;
  EXPECT_FALSE(ExceedsMachineCount(7, 10min));
  EXPECT_EQ(GetServer(7).start_count, 2);
  EXPECT_EQ(GetNodeState(7), NodePowerState::kOn);
  EXPECT_FALSE(ExceedsMachineCount(7, 10min));
  EXPECT_GT(PeekRecord<NodeRecord>(metadata, NodeId{4}).record.boot_id, boot_id);
}

TEST_F(CapTest, BootOfAPartnerAboveASoftCapDoesNotAbortAReset) {
  SetCap({.cap = {.is_soft = true}, .shed_percent = 30});
  GetServer(4).Crash();
  ASSERT_TRUE(WaitForNodeState(4, NodePowerState::kFailed, 2s));
  script.off_nodes_under_cap = {4, 9, 10};
  world.RunFor(65s);
  EXPECT_EQ(GetServer(4).start_count, 2);
}

TEST_F(CapTest, ShedTakesAnotherServerInsteadOfAPausedOne) {
  GetServer(8).process().Pause();
  ASSERT_TRUE(WaitForNodeState(8, NodePowerState::kFailed, 5s));
  script.off_nodes_by_machine_cap = {{7, 6}};
  EXPECT_THAT(SetCap({.shed_percent = 30}).powered_off_nodes, testing::ElementsAre(7, 9, 10));
}

TEST_F(CapTest, SoftCapIsExceededWithEvent) {
  SetCap({.cap = {.is_soft = true}, .shed_percent = 30});
  script.off_nodes_under_cap = {9, 10};
  EXPECT_TRUE(ExceedsMachineCount(7, 10s));
  EXPECT_EQ(CountEvents("cap_exceeded"), 1);
}

TEST_F(CapTest, ResetInItsOwnSlotOfAHardCapIsNoExcessOfASoftCap) {
  AddStream(CreateVolume(), 3, 4);
  script.cap_obstacle = "no logger can drain";
  SetCap({.cap = {.max_machine_count = 6}});
  GetServer(4).Crash();
  world.RunFor(3min);
  ASSERT_EQ(GetServer(4).start_count, 2);
  EXPECT_EQ(CountEvents("cap_exceeded"), 0);
}

TEST_F(CapTest, WattCapReservesThePeakPowerOfEachServer) {
  // A server reserves 124 W, and a boot 146 W. The tenth would fit beside nine idle ones of 99 W.
  ASSERT_EQ(SetCap({.cap = {.max_watts = (8 * 124) + 146 + 10}}).powered_after, 7);
  script.off_nodes_under_cap = {};
  EXPECT_FALSE(ExceedsMachineCount(9, 4min));
  EXPECT_EQ(CountPoweredServers(), 9);
}

TEST_F(CapTest, ShedAbortsBoots) {
  SetCap({.shed_percent = 30});
  ASSERT_TRUE(Await(GetLeader().RestorePower()));
  world.RunFor(5s);
  EXPECT_EQ(SetCap({.shed_percent = 30}).powered_after, 7);
  EXPECT_EQ(GetServer(10).start_count, 1);
  EXPECT_EQ(GetNodeState(10), NodePowerState::kOff);
}

TEST_F(CapTest, BootCommandIsNotRetriedBeyondANewCap) {
  SetCap({.shed_percent = 30});
  GetServer(8).is_bmc_silent = true;
  script.off_nodes = {9, 10};
  ASSERT_TRUE(Await(GetLeader().RestorePower()));
  world.RunFor(100ms);
  GetLeader().SetCap({.cap = {.max_machine_count = 7}});
  world.RunFor(2500ms);
  GetServer(8).is_bmc_silent = false;
  EXPECT_FALSE(ExceedsMachineCount(7, 1min));
}

TEST_F(CapTest, CapExpiresInLaterTerm) {
  SetCap({.shed_percent = 30, .expires_after = 1min});
  ReplaceLeader();
  EXPECT_FALSE(ExceedsMachineCount(7, 30s));
  EXPECT_TRUE(ExceedsMachineCount(9, 30s));
}

TEST_F(CapTest, ClockJumpDoesNotExpireACap) {
  SetCap({.shed_percent = 30, .expires_after = 1min});
  GetLeaderProcess().process.clock().JumpWallTime(1h);
  EXPECT_FALSE(ExceedsMachineCount(7, 30s));
  EXPECT_TRUE(ExceedsMachineCount(9, 30s));
}

TEST_F(CapTest, ShedDuringAnOutageCountsTheServersThatLostPower) {
  for (FakeServer& server : servers) server.power().SetMainsPower(false);
  for (const Duration delay : {Duration(5s), 2 * config.controller.repair_delay}) {
    world.RunFor(delay);
    ASSERT_TRUE(WaitForPoweredCount(0));
    EXPECT_EQ(SetCap({.shed_percent = 30, .is_dry_run = true}).cap.max_machine_count, 7);
  }
}

TEST_F(CapTest, ShedAfterAPartialOutageCountsThePoweredServers) {
  script.off_nodes_under_cap.clear();
  script.off_nodes_by_machine_cap = {{4, 3}, {8, 4}, {9, 5}, {10, 6}};
  for (const NodeId id : {5, 6, 7}) GetServer(id).power().SetMainsPower(false);
  world.RunFor(15s);
  ASSERT_TRUE(WaitForPoweredCount(7));
  for (const bool is_dry_run : {true, false}) {
    const CapOutcome outcome = SetCap({.shed_percent = 30, .is_dry_run = is_dry_run});
    EXPECT_EQ(outcome.cap.max_machine_count, 4);
    EXPECT_THAT(outcome.powered_off_nodes, testing::ElementsAre(8, 9, 10));
  }
  EXPECT_EQ(GetLeader().observation().cap->max_machine_count, 4);
  script.off_nodes_by_machine_cap.clear();  // The limit holds whatever the plan says.
  EXPECT_FALSE(ExceedsMachineCount(4, 5min));
}

// A 30% shed while n05 to n07 have no power. The parameter is whether the leader then changes.
class PartialOutageTest : public CapTest, public testing::WithParamInterface<bool> {
 protected:
  static constexpr std::array<NodeId, 3> kFailedNodes = {5, 6, 7};

  void SetUp() override {
    script.off_nodes_under_cap.clear();
    script.off_nodes_by_machine_cap = {{4, 3}, {8, 4}, {9, 5}, {10, 6}};
    for (const NodeId id : kFailedNodes) GetServer(id).power().SetMainsPower(false);
    world.RunFor(15s);
    SetCap({.shed_percent = 30});
    ExpectLimit(4);
  }
  void ExpectLimit(uint32_t machine_count) {
    EXPECT_FALSE(ExceedsMachineCount(machine_count, 1min));
    if (GetParam()) ReplaceLeader();
    EXPECT_FALSE(ExceedsMachineCount(machine_count, 5min));
    EXPECT_EQ(CountPoweredServers(), machine_count);
    EXPECT_EQ(SetCap({.shed_percent = 30}).cap.max_machine_count, machine_count);
  }
  void ApplyToFailedNodes(NodeAction action) {
    for (const NodeId id : kFailedNodes) {
      ASSERT_TRUE(Await(GetLeader().ApplyNodeAction(id, action)));
    }
  }
  void RestoreMainsPower() {
    script.off_nodes_by_machine_cap = {{8, 7}, {9, 8}, {10, 9}};
    for (const NodeId id : kFailedNodes) GetServer(id).power().SetMainsPower(true);
  }
};

TEST_P(PartialOutageTest, MaintenanceOfDeadServersKeepsTheShedUntilTheyReturn) {
  ApplyToFailedNodes(NodeAction::kStartMaintenance);
  ExpectLimit(4);
  ApplyToFailedNodes(NodeAction::kEndMaintenance);
  ExpectLimit(4);
  RestoreMainsPower();
  ExpectLimit(7);
}

TEST_P(PartialOutageTest, RemovalOfDeadServersKeepsTheShed) {
  for (const NodeId id : kFailedNodes) ASSERT_TRUE(Await(GetLeader().DeclareDestroyed({id})));
  ExpectLimit(4);
}

TEST_P(PartialOutageTest, RestartOfADeadServerKeepsTheShed) {
  for (const NodeId id : kFailedNodes) GetServer(id).power().SetSensors(BmcSensors::kWattsOnly);
  world.RunFor(1min);
  const auto restart = GetLeader().ApplyNodeAction(5, NodeAction::kRestart);
  ASSERT_TRUE(WaitForNodeState(5, NodePowerState::kBooting, 10min));
  ExpectLimit(4);
  RestoreMainsPower();
  world.RunFor(15min);
  ExpectLimit(7);
}

TEST_P(PartialOutageTest, ExchangeStaysWithinTheShed) {
  script.off_nodes_by_machine_cap = {{8, 3}, {4, 4}, {9, 5}, {10, 6}};
  ExpectLimit(4);
  EXPECT_EQ(GetNodeState(8), NodePowerState::kOn);
}

TEST_P(PartialOutageTest, LaterFailureDoesNotMaskAReturnOfPower) {
  GetServer(4).power().SetMainsPower(false);
  world.RunFor(15s);
  RestoreMainsPower();
  world.RunFor(5min);
  EXPECT_EQ(SetCap({.shed_percent = 30}).cap.max_machine_count, 7);
}

TEST_P(PartialOutageTest, RecordOfAnEarlierReleaseKeepsTheShedUntilPowerReturns) {
  CapRecord record = PeekRecord<CapRecord>(metadata, "").record;
  record.shed_failed_nodes.clear();
  ASSERT_TRUE(metadata.Commit({.puts = {MakePut("", record)}}));
  ReplaceLeader();
  ExpectLimit(4);
  RestoreMainsPower();
  ExpectLimit(7);
}

INSTANTIATE_TEST_SUITE_P(LeaderChanges, PartialOutageTest, testing::Bool());

TEST_F(CapTest, LeaderChangeIsNoReturnOfADeadServerThatIsStoredAsOff) {
  script.off_nodes = {7};
  ASSERT_TRUE(WaitForPoweredCount(9));
  script.off_nodes_under_cap.clear();
  script.off_nodes_by_machine_cap = {{4, 3}, {8, 4}, {9, 5}, {10, 6}};
  for (const NodeId id : {5, 6, 7}) GetServer(id).power().SetMainsPower(false);
  script.off_nodes.clear();
  ASSERT_TRUE(WaitForNodeState(7, NodePowerState::kFailed, 1min));
  world.RunFor(15s);
  ASSERT_EQ(SetCap({.shed_percent = 30}).cap.max_machine_count, 4);
  ASSERT_THAT(GetLeader().caps().record()->shed_failed_nodes, testing::ElementsAre(5, 6, 7));
  script.off_nodes = {7};
  ReplaceLeader();
  EXPECT_FALSE(ExceedsMachineCount(4, 5min));
}

class RecentShedTest : public CapTest {
 protected:
  void SetUp() override {
    script.off_nodes_under_cap.clear();
    script.off_nodes_by_machine_cap = {{4, 3}, {8, 4}, {9, 5}, {10, 6}};
    for (const NodeId id : {5, 6, 7}) GetServer(id).power().SetMainsPower(false);
    world.RunFor(15s);
    SetCap({.shed_percent = 30});
    ASSERT_FALSE(ExceedsMachineCount(4, 1min));
  }
};

TEST_F(RecentShedTest, MaintenanceOfDeadServersKeepsTheShed) {
  for (const NodeId id : {5, 6, 7}) {
    ASSERT_TRUE(Await(GetLeader().ApplyNodeAction(id, NodeAction::kStartMaintenance)));
  }
  EXPECT_FALSE(ExceedsMachineCount(4, 5min));
}

TEST_F(RecentShedTest, ExchangeStaysWithinTheShed) {
  script.off_nodes_by_machine_cap = {{8, 3}, {4, 4}, {9, 5}, {10, 6}};
  EXPECT_FALSE(ExceedsMachineCount(4, 5min));
}

TEST_F(CapTest, ShedDoesNotCountServersThatFailedLongAgo) {
  for (const NodeId id : {5, 6, 7}) GetServer(id).power().SetMainsPower(false);
  world.RunFor(2 * config.controller.repair_delay);
  ASSERT_TRUE(WaitForPoweredCount(7));
  EXPECT_EQ(SetCap({.shed_percent = 30}).cap.max_machine_count, 4);
}

TEST_F(CapTest, ShedWithoutMostServersAppliesToTheOthersUntilPowerReturns) {
  script.off_nodes_under_cap.clear();
  for (NodeId id = 3; id <= kNodeCount; ++id) script.off_nodes_by_machine_cap[id] = id - 1;
  for (NodeId id = 5; id <= kNodeCount; ++id) GetServer(id).power().SetMainsPower(false);
  world.RunFor(15s);
  const CapOutcome outcome = SetCap({.shed_percent = 30});
  EXPECT_EQ(outcome.obstacle, "");
  EXPECT_LT(outcome.elapsed, 2min);
  EXPECT_FALSE(ExceedsMachineCount(2, 30min));

  for (FakeServer& server : servers) server.power().SetMainsPower(true);
  world.RunFor(15min);
  EXPECT_EQ(CountPoweredServers(), 7);
  EXPECT_EQ(GetNodeState(3), NodePowerState::kOn);
}

// The parameters are the number of servers that lose power, and whether the leader changes.
class OutageShedTest : public CapTest,
                       public testing::WithParamInterface<std::tuple<uint32_t, bool>> {};

TEST_P(OutageShedTest, PercentageAppliesToTheServersThatHavePower) {
  const auto [failed_count, should_replace_leader] = GetParam();
  const uint32_t available_count = kNodeCount - failed_count;
  const uint32_t expected_limit = std::max(available_count * 7 / 10, 2U);
  script.off_nodes_under_cap.clear();
  for (NodeId id = 3; id <= kNodeCount; ++id) script.off_nodes_by_machine_cap[id] = id - 1;
  for (NodeId id = available_count + 1; id <= kNodeCount; ++id) {
    GetServer(id).power().SetMainsPower(false);
  }
  world.RunFor(15s);
  const CapOutcome outcome = SetCap({.shed_percent = 30});
  EXPECT_EQ(outcome.obstacle, "");
  EXPECT_LT(outcome.elapsed, 30s);
  if (should_replace_leader) ReplaceLeader();
  EXPECT_FALSE(ExceedsMachineCount(expected_limit, 5min));
  EXPECT_EQ(CountPoweredServers(), std::min(available_count, expected_limit));

  for (NodeId id = available_count + 1; id <= kNodeCount; ++id) {
    GetServer(id).power().SetMainsPower(true);
  }
  world.RunFor(15min);
  EXPECT_EQ(SetCap({.shed_percent = 30}).cap.max_machine_count, 7);
  EXPECT_EQ(CountPoweredServers(), 7);

  GetServer(7).power().SetMainsPower(false);
  world.RunFor(5min);
  EXPECT_EQ(GetLeader().observation().cap->max_machine_count, 7);
}

INSTANTIATE_TEST_SUITE_P(AllOutageSizes, OutageShedTest,
                         testing::Combine(testing::Range(0U, 11U), testing::Bool()));

}  // namespace
}  // namespace spindown
