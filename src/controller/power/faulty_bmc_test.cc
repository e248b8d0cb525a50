// Caps and emergencies with standard BMCs that report late, act late, or fail.

#include <gtest/gtest-spi.h>

#include "controller/testing/controller_fixture.h"

namespace spindown {
namespace {

using enum NodePowerState;
using testing::HasSubstr;

// The faults apply to the server kFaultyNode.
class FaultyBmcTest : public ControllerFixture {
 public:
  Task<Result<BmcReading>> GetReading(std::string bmc_url) override {
    Result<BmcReading> reading = co_await ControllerFixture::GetReading(bmc_url);
    if (!reading) co_return reading;
    if (reading->power_state != BmcPowerState::kOff) reading->power_state = BmcPowerState::kOn;
    if (bmc_url != server_.bmc_url) co_return reading;
    if (is_system_missing_) co_return MakeError(ErrorCode::kNotFound, "HTTP status 404");
    if (world.clock().GetTime() < off_report_end_time_) reading->power_state = lagging_state_;
    co_return reading;
  }
  Task<Result<>> ResetSystem(std::string bmc_url, ResetType type) override {
    if (ignoring_nodes_.contains(std::stoi(bmc_url))) co_return {};
    if (failing_nodes_.contains(std::stoi(bmc_url))) {
      co_return MakeError(reset_error_code_, "HTTP error");
    }
    if (bmc_url == server_.bmc_url) {
      if (reset_error_count_ > 0) {
        --reset_error_count_;
        co_return MakeError(ErrorCode::kUnavailable, "HTTP status 503");
      }
      if (type == ResetType::kGracefulShutdown && should_hang_in_shutdown_) {
        world.fabric().Isolate(server_.address());
        co_return {};
      }
      if (type == ResetType::kOn) {
        tasks_.Spawn(PowerOnServer());
        co_return {};
      }
    }
    co_return co_await ControllerFixture::ResetSystem(bmc_url, type);
  }

 protected:
  static constexpr NodeId kFaultyNode = 5;

  FaultyBmcTest() {
    for (FakeServer& server : servers) {
      server.has_standard_bmc = true;
      server.power().SetSensors(BmcSensors::kWattsOnly);
    }
    script.off_nodes_under_cap = {kFaultyNode};
    host_boot_time = kVirtualCalendarOrigin;
    world.RunFor(3min);
  }

  Task<> PowerOnServer() {
    co_await world.clock().SleepFor(power_on_delay_);
    off_report_end_time_ = world.clock().GetTime() + report_delay_;
    server_.power().Reset(ResetType::kOn);
  }
  CapOutcome SetMachineCap(uint32_t machine_count) {
    return Await(GetLeader().SetCap({.cap = {.max_machine_count = machine_count}})).value();
  }
  void StartSecondBoot() {
    ASSERT_EQ(SetMachineCap(9).obstacle, "");
    ASSERT_TRUE(Await(GetLeader().RestorePower()));
    ASSERT_TRUE(WaitForNodeState(kFaultyNode, kBooting, 10s));
  }
  void BootWithLaggingState() {
    report_delay_ = 100s;
    StartSecondBoot();
    ASSERT_TRUE(WaitForNodeState(kFaultyNode, kOn, 70s));
    world.RunFor(15s);
  }
  void ExpectCompleteEmergency(Duration deadline = 2min) {
    EXPECT_EQ(Await(GetLeader().StartEmergency(deadline)).value().obstacle, "");
    EXPECT_FALSE(world.RunUntil([&] { return CountPoweredServers() > 0; }, 5min));
    EXPECT_TRUE(GetLeader().is_emergency());
  }
  // A machine cap of N then takes the servers above N, down to n03.
  void ShedInDescendingOrder() {
    script.off_nodes_under_cap.clear();
    for (NodeId id = 3; id <= kNodeCount; ++id) script.off_nodes_by_machine_cap[id] = id - 1;
  }
  // Each query reads the BMCs, so that a reading falls into every probe of a silent node.
  void PollStatusUnderCap() {
    GetLeader().SetCap({.cap = {.max_machine_count = 9}});
    for (Duration elapsed{}; elapsed < 5min; elapsed += 500ms) {
      GetLeader().RefreshReports();
      world.RunFor(500ms);
    }
  }
  size_t CountRunningNodes() {
    return std::ranges::count_if(
        servers, [](FakeServer& server) { return server.power().GetReading().process_id != 0; });
  }
  // The BMCs have the same supply as their servers.
  void SetMainsPower(bool has_mains_power) {
    for (FakeServer& server : servers) {
      server.is_bmc_silent = !has_mains_power;
      server.power().SetMainsPower(has_mains_power);
    }
  }
  void ExpectResumptionAfterPowerReturn() {
    ASSERT_TRUE(GetLeader().is_emergency());
    SetMainsPower(true);
    EXPECT_TRUE(world.RunUntil([&leader = GetLeader()] { return !leader.is_emergency(); }, 90s));
    world.RunFor(2min);
    EXPECT_EQ(CountRunningNodes(), kNodeCount);
  }

  FakeServer& server_ = GetServer(kFaultyNode);
  std::set<NodeId> failing_nodes_;   // Their resets fail with `reset_error_code_`.
  std::set<NodeId> ignoring_nodes_;  // Their resets succeed without an effect.
  ErrorCode reset_error_code_ = ErrorCode::kUnavailable;
  Duration power_on_delay_{};
  Duration report_delay_{};
  TimePoint off_report_end_time_;
  BmcPowerState lagging_state_ = BmcPowerState::kOff;  // Reported until `off_report_end_time_`.
  int reset_error_count_ = 0;
  bool should_hang_in_shutdown_ = false;
  bool is_system_missing_ = false;
  TaskScope tasks_;
};

TEST_F(FaultyBmcTest, LaggingOffStateMeetsNoCap) {
  BootWithLaggingState();
  EXPECT_EQ(SetMachineCap(9).obstacle, "");
  EXPECT_FALSE(server_.is_powered());
  EXPECT_EQ(server_.power_cut_count, 0);
}

TEST_F(FaultyBmcTest, LaggingOffStateNeitherCompletesNorEndsAnEmergency) {
  BootWithLaggingState();
  ExpectCompleteEmergency(3min);
}

TEST_F(FaultyBmcTest, LaggingOffStateDoesNotEndTheEmergencyOfTheNextLeader) {
  BootWithLaggingState();
  GetLeader().StartEmergency(2min);
  ASSERT_TRUE(WaitForNodeState(kFaultyNode, kOff, 10s));
  ReplaceLeader();
  world.RunFor(2min);
  EXPECT_EQ(CountPoweredServers(), 0);
}

TEST_F(FaultyBmcTest, NextLeaderCountsAnAcceptedPowerOn) {
  power_on_delay_ = 1min;
  StartSecondBoot();
  GetLeader().SetCap({.cap = {.max_machine_count = 9}});
  world.RunFor(2s);
  ReplaceLeader();
  EXPECT_EQ(SetMachineCap(9).obstacle, "");
  EXPECT_FALSE(world.RunUntil([&] { return server_.is_powered(); }, 5min));
}

TEST_F(FaultyBmcTest, HostThatHangsWithoutItsNetworkIsForcedOff) {
  should_hang_in_shutdown_ = true;
  script.off_nodes = {kFaultyNode};
  world.RunFor(200s);
  EXPECT_FALSE(server_.is_powered());
}

TEST_F(FaultyBmcTest, HardCapForcesAHungHostOffWithinTwoMinutes) {
  should_hang_in_shutdown_ = true;
  const CapOutcome outcome = SetMachineCap(9);
  EXPECT_EQ(outcome.obstacle, "");
  EXPECT_LT(outcome.elapsed, 2min);
}

TEST_F(FaultyBmcTest, EmergencyForcesAHungHostOffBeforeTheDeadline) {
  should_hang_in_shutdown_ = true;
  ExpectCompleteEmergency();
  EXPECT_EQ(GetServer(6).power_cut_count, 0);
}

TEST_F(FaultyBmcTest, EmergencyRepeatsAFailedShutdownRequest) {
  reset_error_count_ = 1;
  server_.Crash();
  ASSERT_TRUE(WaitForNodeState(kFaultyNode, kFailed, 5s));
  ExpectCompleteEmergency();
  EXPECT_EQ(server_.power_cut_count, 0);
}

TEST_F(FaultyBmcTest, NextLeaderShutsDownTheHostsOfAnEmergency) {
  GetLeader().StartEmergency(2min);
  ASSERT_TRUE(WaitForNodeState(kFaultyNode, kOff, 10s));
  ReplaceLeader();
  world.RunFor(30s);
  EXPECT_EQ(CountPoweredServers(), 0);
}

TEST_F(FaultyBmcTest, ReturnOfMainsPowerEndsAnEmergency) {
  ASSERT_EQ(Await(GetLeader().StartEmergency(2min)).value().obstacle, "");
  server_.power().Reset(ResetType::kOn);
  world.RunFor(2min);
  EXPECT_EQ(CountPoweredServers(), kNodeCount);
}

TEST_F(FaultyBmcTest, EmergencyNamesAServerWithASilentBmcInEveryTerm) {
  server_.is_bmc_silent = true;
  for (int term = 0; term < 2; ++term) {
    ReplaceLeader();
    EXPECT_THAT(Await(GetLeader().StartEmergency(1min)).value().obstacle, HasSubstr("n05"));
  }
}

TEST_F(FaultyBmcTest, CapTakesAnotherServerIfABmcIsSilent) {
  server_.is_bmc_silent = true;
  script.off_nodes_by_machine_cap = {{6, 8}};
  ReplaceLeader();
  const CapOutcome outcome = SetMachineCap(9);
  EXPECT_THAT(outcome.powered_off_nodes, testing::ElementsAre(6));
  EXPECT_LT(outcome.elapsed, 1min);
  EXPECT_TRUE(GetLeader().observation().nodes.at(kFaultyNode).is_shutdown_blocked);
}

TEST_F(FaultyBmcTest, CapTakesAnotherServerIfABmcFailsEveryReset) {
  reset_error_count_ = 1000;
  script.off_nodes_by_machine_cap = {{6, 8}};
  EXPECT_LT(SetMachineCap(9).elapsed, 1min);
  EXPECT_EQ(CountPoweredServers(), 9);
}

TEST_F(FaultyBmcTest, RemovedServerWhoseSystemIsGoneCountsAsOff) {
  ASSERT_TRUE(Await(GetLeader().ApplyNodeAction(kFaultyNode, NodeAction::kRemove)));
  is_system_missing_ = true;
  world.RunFor(15s);
  EXPECT_EQ(GetLeader().cluster().CountPoweredNodes(), 9);
}

TEST_F(FaultyBmcTest, CapMakesRoomForARemovedServerWithASilentBmc) {
  ASSERT_TRUE(Await(GetLeader().ApplyNodeAction(kFaultyNode, NodeAction::kRemove)));
  server_.is_bmc_silent = true;
  script.off_nodes_by_machine_cap = {{6, 8}};
  const CapOutcome outcome = SetMachineCap(9);
  EXPECT_EQ(outcome.obstacle, "");
  EXPECT_LT(outcome.elapsed, 1min);
}

TEST_F(FaultyBmcTest, NodeWhoseTlsHandshakesFailIsNotReset) {
  server_.fails_tls_handshakes = true;
  ASSERT_TRUE(WaitForNodeState(kFaultyNode, kFailed, 10s));
  world.RunFor(10min);
  EXPECT_EQ(server_.power_cut_count, 0);
}

TEST_F(FaultyBmcTest, BootCommandIsNotRetriedInMaintenance) {
  ASSERT_EQ(SetMachineCap(9).obstacle, "");
  reset_error_count_ = 1;
  ASSERT_TRUE(Await(GetLeader().RestorePower()));
  ASSERT_TRUE(world.RunUntil([&] { return reset_error_count_ == 0; }, 10s));
  ASSERT_TRUE(Await(GetLeader().ApplyNodeAction(kFaultyNode, NodeAction::kStartMaintenance)));
  EXPECT_FALSE(world.RunUntil([&] { return server_.is_powered(); }, 5min));
}

TEST_F(FaultyBmcTest, CapTriesOneSubstituteIfAllBmcsFailEveryReset) {
  ShedInDescendingOrder();
  for (NodeId id = 1; id <= kNodeCount; ++id) failing_nodes_.insert(id);
  const CapOutcome outcome = SetMachineCap(9);
  EXPECT_THAT(outcome.obstacle, HasSubstr("its BMC does not accept"));
  EXPECT_LE(outcome.elapsed, 2min);
  EXPECT_FALSE(world.RunUntil([&] { return CountRunningNodes() < 8; }, 1h));
  ReplaceLeader();
  EXPECT_FALSE(world.RunUntil([&] { return CountRunningNodes() < 8; }, 1h));

  failing_nodes_.clear();
  world.RunFor(20min);
  EXPECT_EQ(CountRunningNodes(), 9);
  EXPECT_EQ(CountPoweredServers(), 9);
}

TEST_F(FaultyBmcTest, CapTriesOneSubstituteIfAllBmcsStayBusy) {
  ShedInDescendingOrder();
  reset_error_code_ = ErrorCode::kConflict;
  for (NodeId id = 1; id <= kNodeCount; ++id) failing_nodes_.insert(id);
  EXPECT_NE(SetMachineCap(9).obstacle, "");
  EXPECT_FALSE(world.RunUntil([&] { return CountRunningNodes() < 8; }, 2h));
}

TEST_F(FaultyBmcTest, CapReplacesSeveralFailingBmcsWhileOtherShutdownsSucceed) {
  ShedInDescendingOrder();
  failing_nodes_ = {9, 10};
  const CapOutcome outcome = SetMachineCap(7);
  EXPECT_EQ(outcome.obstacle, "");
  EXPECT_LT(outcome.elapsed, 2min);
  EXPECT_FALSE(world.RunUntil([&] { return CountPoweredServers() != 7; }, 30min));
}

TEST_F(FaultyBmcTest, NextLeaderCountsAHostWhoseBmcFellSilentInItsShutdown) {
  script.off_nodes_by_machine_cap = {{6, 8}};
  const auto cap = GetLeader().SetCap({.cap = {.max_machine_count = 9}});
  ASSERT_TRUE(WaitForNodeState(kFaultyNode, kOff, 10s));
  server_.is_bmc_silent = true;
  ASSERT_EQ(Await(cap).value().obstacle, "");
  ReplaceLeader();
  EXPECT_FALSE(world.RunUntil([&] { return CountPoweredServers() > 9; }, 30min));
  EXPECT_EQ(GetLeader().cluster().CountPoweredNodes(), 9);
}

TEST_F(FaultyBmcTest, NextLeaderDoesNotCountAHostWhoseBmcFellSilentAfterItsShutdown) {
  script.off_nodes_by_machine_cap = {{6, 8}};
  ASSERT_EQ(SetMachineCap(9).obstacle, "");
  world.RunFor(1s);
  server_.is_bmc_silent = true;
  ReplaceLeader();
  EXPECT_FALSE(world.RunUntil([&] { return CountPoweredServers() != 9; }, 5min));
  EXPECT_EQ(GetLeader().cluster().CountPoweredNodes(), 9);
}

TEST_F(FaultyBmcTest, LaggingOffStateDoesNotCompleteTheEmergencyOfTheNextLeader) {
  BootWithLaggingState();
  GetLeader().StartEmergency(4min);
  ASSERT_TRUE(WaitForNodeState(kFaultyNode, kOff, 10s));
  ReplaceLeader();
  ExpectCompleteEmergency(4min);
}

TEST_F(FaultyBmcTest, NextLeaderDistrustsALaggingOffStateAfterAFurtherBoot) {
  BootWithLaggingState();
  controllers.clear();
  server_.Crash();
  NodeRecord record = PeekRecord<NodeRecord>(metadata, kFaultyNode).record;
  record.boot_id = ++server_.start_count;
  record.power_state = kOff;
  PutRecord(metadata, record);
  StartController();
  ExpectCompleteEmergency(4min);
}

TEST_F(FaultyBmcTest, NextLeaderDistrustsALaggingOffStateAfterAnUncommandedBoot) {
  ASSERT_EQ(SetMachineCap(9).obstacle, "");
  report_delay_ = kMaxBmcStateDelay;
  tasks_.Spawn(PowerOnServer());
  world.RunFor(config.node.boot_time - 1s);
  server_.is_bmc_silent = true;  // This leader gets no reading after the heartbeat.
  ASSERT_TRUE(WaitForNodeState(kFaultyNode, kDraining, 10s));
  ASSERT_TRUE(world.RunUntil([&] { return CountRunningNodes() == 9; }, 10s));
  controllers.clear();
  server_.is_bmc_silent = false;
  StartController();
  ExpectCompleteEmergency(4min);
}

TEST_F(FaultyBmcTest, ReturnOfPowerEndsTheEmergencyOfANewLeader) {
  ASSERT_EQ(Await(GetLeader().StartEmergency(40s)).value().obstacle, "");
  ReplaceLeader();
  world.RunFor(30s);
  SetMainsPower(false);
  ExpectResumptionAfterPowerReturn();
}

TEST_F(FaultyBmcTest, ReturnOfPowerDuringAFailoverEndsTheEmergency) {
  ASSERT_EQ(Await(GetLeader().StartEmergency(40s)).value().obstacle, "");
  world.RunFor(1s);
  GetLeaderProcess().process.Pause();
  SetMainsPower(false);
  SetMainsPower(true);
  world.RunFor(2min);
  EXPECT_EQ(CountRunningNodes(), kNodeCount);
}

TEST_F(FaultyBmcTest, ReturnOfPowerEndsAnEmergencyWhoseBatteryRanOutInTheShutdown) {
  GetLeader().StartEmergency(30s);
  ASSERT_TRUE(WaitForNodeState(kFaultyNode, kOff, 10s));
  world.RunFor(3s);
  SetMainsPower(false);
  world.RunFor(5min);
  ExpectResumptionAfterPowerReturn();
}

TEST_F(FaultyBmcTest, ReturnOfPowerEndsAnEmergencyWhoseBatteryRanOutBeforeTheShutdown) {
  SetMainsPower(false);
  EXPECT_NE(Await(GetLeader().StartEmergency(30s)).value().obstacle, "");
  world.RunFor(1min);
  ExpectResumptionAfterPowerReturn();
}

TEST_F(FaultyBmcTest, ReturnOfPowerEndsAnInheritedEmergencyWithoutAnyShutdown) {
  SetMainsPower(false);
  EXPECT_NE(Await(GetLeader().StartEmergency(30s)).value().obstacle, "");
  ReplaceLeader();
  world.RunFor(1min);
  ExpectResumptionAfterPowerReturn();
}

TEST_F(FaultyBmcTest, ReturnOfPowerEndsAnInheritedEmergencyWhoseDeadlineWasAdvanced) {
  SetMainsPower(false);
  GetLeader().StartEmergency(10min);
  world.RunFor(5s);
  ReplaceLeader();
  EXPECT_NE(Await(GetLeader().StartEmergency(30s)).value().obstacle, "");
  world.RunFor(1min);
  ExpectResumptionAfterPowerReturn();
}

TEST_F(FaultyBmcTest, ReturnOfPowerEndsAnEmergencyThatBeganAfterALeaderChange) {
  SetMainsPower(false);
  ReplaceLeader();
  EXPECT_NE(Await(GetLeader().StartEmergency(30s)).value().obstacle, "");
  world.RunFor(5min);
  ExpectResumptionAfterPowerReturn();
}

// An expected failure; see `power-limits` in the known issues.
TEST_F(FaultyBmcTest, ReturnOfPowerSoonAfterALeaderChangeEndsAnEmergency) {
  SetMainsPower(false);
  ReplaceLeader();
  EXPECT_NE(Await(GetLeader().StartEmergency(30s)).value().obstacle, "");
  world.RunFor(1min);
  SetMainsPower(true);
  world.RunFor(5min);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(GetLeader().is_emergency()), "is_emergency");
  ASSERT_TRUE(Await(GetLeader().RestorePower()));
  world.RunFor(10min);
  EXPECT_EQ(CountRunningNodes(), kNodeCount);
}

// An expected failure; see `power-limits` in the known issues. A 30% shed leaves 4 of 6 or 7.
TEST_F(FaultyBmcTest, PowerOnAfterAReturnOfPowerStaysWithinTheShed) {
  script.off_nodes_under_cap.clear();
  ignoring_nodes_ = {5, 8, 9, 10};
  for (const NodeId id : ignoring_nodes_) GetServer(id).power().Reset(ResetType::kForceOff);
  world.RunFor(4min);
  script.off_nodes_by_machine_cap = {{6, 5}, {7, 5}};
  ASSERT_EQ(Await(GetLeader().SetCap({.shed_percent = 30})).value().cap.max_machine_count, 4);
  const auto exceeds_limit = [&] { return CountPoweredServers() > 4; };
  ASSERT_FALSE(world.RunUntil(exceeds_limit, 5min));
  script.off_nodes_by_machine_cap[5] = 5;
  ignoring_nodes_.erase(5);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(world.RunUntil(exceeds_limit, 30min)), "exceeds_limit");
  world.RunFor(3min);
  EXPECT_FALSE(world.RunUntil(exceeds_limit, 5min));
}

TEST_F(FaultyBmcTest, BmcOutageDuringAResetOfThePreviousLeaderDoesNotEndAnEmergency) {
  GetLeader().ApplyNodeAction(kFaultyNode, NodeAction::kRestart);
  ASSERT_TRUE(WaitForNodeState(kFaultyNode, kBooting, 10s));
  server_.is_bmc_silent = true;
  GetLeader().StartEmergency(20s);
  world.RunFor(1s);
  ReplaceLeader();
  world.RunFor(45s);
  server_.is_bmc_silent = false;
  world.RunFor(4min);
  EXPECT_TRUE(GetLeader().is_emergency());
  EXPECT_EQ(CountPoweredServers(), 0);
}

TEST_F(FaultyBmcTest, BmcOutageBeforeTheDeadlineDoesNotDelayAForcedPowerOff) {
  should_hang_in_shutdown_ = true;
  const auto emergency = GetLeader().StartEmergency(5min);
  ASSERT_TRUE(WaitForNodeState(kFaultyNode, kOff, 10s));
  server_.is_bmc_silent = true;
  world.RunFor(280s);
  server_.is_bmc_silent = false;
  EXPECT_EQ(Await(emergency).value().obstacle, "");
  EXPECT_FALSE(world.RunUntil([&] { return CountPoweredServers() > 0; }, 5min));
}

TEST_F(FaultyBmcTest, BmcOutageBeyondTheDeadlineDoesNotEndAnEmergency) {
  server_.is_bmc_silent = true;
  EXPECT_NE(Await(GetLeader().StartEmergency(30s)).value().obstacle, "");
  world.RunFor(30s);
  server_.is_bmc_silent = false;
  world.RunFor(3min);
  EXPECT_EQ(CountPoweredServers(), 0);
  EXPECT_TRUE(GetLeader().is_emergency());
}

TEST_F(FaultyBmcTest, PausedNodeWhoseBmcStillReportsABootIsNotReset) {
  lagging_state_ = BmcPowerState::kPoweringOn;
  report_delay_ = kMaxBmcStateDelay;
  StartSecondBoot();
  ASSERT_TRUE(WaitForNodeState(kFaultyNode, kOn, 70s));
  server_.process().Pause();
  ReplaceLeader();
  PollStatusUnderCap();
  EXPECT_EQ(server_.power_cut_count, 0);
}

TEST_F(FaultyBmcTest, LateReportOfARestartDoesNotResetAPausedNode) {
  ASSERT_TRUE(Await(GetLeader().ApplyNodeAction(kFaultyNode, NodeAction::kRestart)));
  world.RunFor(15s);
  lagging_state_ = BmcPowerState::kPoweringOn;
  off_report_end_time_ = world.clock().GetTime() + config.node.boot_time;
  server_.process().Pause();
  PollStatusUnderCap();
  EXPECT_EQ(server_.power_cut_count, 1);  // That of the restart.
}

TEST_F(FaultyBmcTest, EmergencyOfTheNextLeaderDoesNotWaitForAHostThatWasConfirmedOff) {
  ASSERT_EQ(SetMachineCap(9).obstacle, "");
  world.RunFor(1s);
  server_.is_bmc_silent = true;
  ReplaceLeader();
  ExpectCompleteEmergency(4min);
}

TEST_F(FaultyBmcTest, ShedDoesNotCountIneffectivePowerOnsAsPoweredServers) {
  ShedInDescendingOrder();
  for (NodeId id = 6; id <= kNodeCount; ++id) {
    ignoring_nodes_.insert(id);
    GetServer(id).power().SetMainsPower(false);
  }
  world.RunFor(config.controller.reset_delay + 30s);
  ASSERT_TRUE(GetLeader().cluster().nodes().at(kNodeCount).lifecycle.pending_boot());
  EXPECT_EQ(Await(GetLeader().SetCap({.shed_percent = 30})).value().obstacle, "");
  EXPECT_EQ(CountPoweredServers(), 3);
  EXPECT_FALSE(world.RunUntil([&] { return CountPoweredServers() != 3; }, 10min));

  ignoring_nodes_.clear();
  for (NodeId id = 6; id <= kNodeCount; ++id) GetServer(id).power().SetMainsPower(true);
  world.RunFor(15min);
  EXPECT_EQ(CountRunningNodes(), 7);
}

// The parameters are the number of failing BMCs, which a cap selects first, and the number of
// servers that the cap must power off.
class SubstituteTest : public FaultyBmcTest,
                       public testing::WithParamInterface<std::tuple<uint32_t, uint32_t>> {};

TEST_P(SubstituteTest, CapIsMetUnlessItsSelectionAndOneTrialFail) {
  const auto [failing_count, shed_count] = GetParam();
  ShedInDescendingOrder();
  for (uint32_t index = 0; index < failing_count; ++index) {
    failing_nodes_.insert(kNodeCount - index);
  }
  const uint32_t machine_count = kNodeCount - shed_count;
  const bool can_meet_cap = failing_count <= shed_count;
  const uint32_t running_count = machine_count - (can_meet_cap ? failing_count : 1);
  EXPECT_EQ(SetMachineCap(machine_count).obstacle.empty(), can_meet_cap);
  for (const bool should_replace_leader : {false, true}) {
    SCOPED_TRACE(should_replace_leader);
    if (should_replace_leader) ReplaceLeader();
    world.RunFor(10min);
    EXPECT_EQ(CountPoweredServers(), can_meet_cap ? machine_count : kNodeCount);
    EXPECT_EQ(CountRunningNodes(), running_count);
    // With a higher limit, the policy would plan boots that the cap never admits.
    EXPECT_EQ(GetLeader().observation().cap->max_machine_count, running_count);
  }
}

INSTANTIATE_TEST_SUITE_P(AllFailureCounts, SubstituteTest,
                         testing::Combine(testing::Range(0U, 11U), testing::Range(1U, 4U)));

}  // namespace
}  // namespace spindown
