#include "controller/testing/controller_fixture.h"

namespace spindown {
namespace {

class ShutdownTest : public ControllerFixture {
 protected:
  ShutdownTest() { AddStream(volume, 5, 6); }

  void RunEmergency() {
    const ShutdownOutcome outcome = Await(GetLeader().StartEmergency(2min)).value();
    EXPECT_EQ(outcome.obstacle, "");
    EXPECT_LT(outcome.elapsed, 2min);
    EXPECT_EQ(CountPoweredServers(), 0);
  }
  void ExpectServing() {
    world.RunFor(90s);
    EXPECT_FALSE(GetLeader().is_emergency());
    EXPECT_EQ(CountPoweredServers(), kNodeCount);
    EXPECT_FALSE(GetServer(1).directive.volumes.at(0).should_quiesce);
  }

  const VolumeId volume = CreateVolume();
};

TEST_F(ShutdownTest, EmergencySealsAndStaysOffUntilRestored) {
  RunEmergency();
  EXPECT_TRUE(PeekRecord<VolumeState>(metadata, volume).record.streams[0].end_index);
  world.RunFor(5min);
  std::erase_if(controllers, [](auto& process) { return process->controller.leader() != nullptr; });
  world.RunFor(1min);
  EXPECT_EQ(CountPoweredServers(), 0);
  script.off_nodes = {5};  // It must boot nevertheless, because it holds a stream.
  ASSERT_TRUE(Await(GetLeader().RestorePower()));
  ExpectServing();
}

TEST_F(ShutdownTest, SuccessorContinuesAnEmergencyThatWasNeverStored) {
  const std::string address = GetLeaderProcess().process.network().GetLocalAddress();
  metadata.SetFaults({.is_unavailable = true});
  world.RunFor(5s);
  RunEmergency();
  world.fabric().Partition(address, MemoryMetadataServer::kAddress);
  metadata.SetFaults({});
  world.RunFor(3min);
  EXPECT_EQ(GetLeader().store().term(), 2);
  EXPECT_TRUE(GetLeader().is_emergency());
  EXPECT_EQ(CountPoweredServers(), 0);
}

TEST_F(ShutdownTest, QueuedRenewalDoesNotDiscardAnUnsavedEmergency) {
  metadata.SetFaults({.is_unavailable = true});
  world.RunFor(5s);
  RunEmergency();
  GetLeaderProcess().process.Pause();
  world.RunFor(1s);
  metadata.SetFaults({});
  ASSERT_TRUE(metadata.Commit({.puts = {{kRenewalKey, ""}}}));
  EXPECT_FALSE(world.RunUntil([&] { return CountPoweredServers() > 0; }, 3min));
  EXPECT_EQ(GetLeader().store().term(), 2);
  EXPECT_TRUE(GetLeader().is_emergency());
}

TEST_F(ShutdownTest, UnknownOutcomeOfAnElectionDoesNotDiscardAnUnsavedEmergency) {
  metadata.SetFaults({.is_unavailable = true});
  world.RunFor(5s);
  RunEmergency();
  GetLeaderProcess().process.Pause();
  world.RunFor(1s);
  metadata.SetFaults({.should_drop_commit_responses = true});
  ASSERT_TRUE(
      world.RunUntil([&] { return PeekRecord<LeaderRecord>(metadata, "").record.term == 3; }));
  metadata.SetFaults({});
  EXPECT_FALSE(world.RunUntil([&] { return CountPoweredServers() > 0; }, 3min));
  EXPECT_TRUE(GetLeader().is_emergency());
}

TEST_F(ShutdownTest, CopyOfAnUnsavedEmergencyDoesNotSupersedeItsRestore) {
  VirtualProcess& standby =
      controllers[controllers[0].get() == &GetLeaderProcess() ? 1 : 0]->process;
  metadata.SetFaults({.is_unavailable = true});
  world.RunFor(5s);
  RunEmergency();
  standby.Pause();
  metadata.SetFaults({});
  ASSERT_TRUE(Await(GetLeader().RestorePower()));
  GetLeaderProcess().process.Pause();
  standby.Resume();
  ExpectServing();
  EXPECT_EQ(GetLeader().store().term(), 2);
}

TEST_F(ShutdownTest, ShedDuringEmergencyCountsThePlannedServers) {
  RunEmergency();
  const CapOutcome shed = Await(GetLeader().SetCap({.shed_percent = 50})).value();
  EXPECT_EQ(shed.cap.max_machine_count, kNodeCount / 2);
}

TEST_F(ShutdownTest, ShedAfterEmergencyCountsTheServersThatHaveNotBooted) {
  RunEmergency();
  ASSERT_TRUE(Await(GetLeader().RestorePower()));
  const CapOutcome shed = Await(GetLeader().SetCap({.shed_percent = 50})).value();
  EXPECT_EQ(shed.cap.max_machine_count, kNodeCount / 2);
}

TEST_F(ShutdownTest, RestoreInterruptsEmergency) {
  const auto emergency = GetLeader().StartEmergency(2min);
  world.RunFor(3s);
  ASSERT_TRUE(Await(GetLeader().RestorePower({.should_clear_cap = false})));
  EXPECT_EQ(Await(emergency).value().obstacle, "the emergency has ended");
  ExpectServing();
}

TEST_F(ShutdownTest, UnfinishedReclaimDoesNotMissTheDeadline) {
  GetServer(1).reports[volume].home_disks = {{.disk = {1, 0}, .pending_bytes = kGiB}};
  world.RunFor(1s);
  const auto emergency = GetLeader().StartEmergency(2min);
  world.RunFor(90s);
  EXPECT_TRUE(GetLeader().observation().should_reclaim_all);
  EXPECT_EQ(CountPoweredServers(), kNodeCount);
  world.RunFor(25s);
  EXPECT_EQ(CountPoweredServers(), 0);
}

TEST_F(ShutdownTest, NextLeaderContinuesEmergency) {
  GetServer(1).reports[volume].home_disks = {{.disk = {1, 0}, .pending_bytes = kGiB}};
  world.RunFor(1s);
  const auto emergency = GetLeader().StartEmergency(1min);
  world.RunFor(1s);
  ReplaceLeader();
  world.RunFor(55s);
  EXPECT_EQ(CountPoweredServers(), 0);
}

TEST_F(ShutdownTest, EmergencyNeedsNoMetadataStore) {
  metadata.SetFaults({.is_unavailable = true});
  world.RunFor(10s);
  ASSERT_TRUE(Await(GetLeader().StartEmergency(1min)));
  EXPECT_EQ(CountPoweredServers(), 0);
}

TEST_F(ShutdownTest, ControllerThatStartsAfterTheShutdownBootsTheCluster) {
  RunEmergency();
  world.RunFor(1s);
  controllers.clear();
  StartController();
  ExpectServing();
}

TEST_F(ShutdownTest, PowerThatFailsAndReturnsBeforeTheDeadlineEndsEmergency) {
  GetServer(1).reports[volume].home_disks = {{.disk = {1, 0}, .pending_bytes = kGiB}};
  world.RunFor(1s);
  const auto emergency = GetLeader().StartEmergency(10min);
  world.RunFor(1s);
  controllers.clear();
  for (FakeServer& server : servers) server.power().Reset(ResetType::kForceRestart);
  StartController();
  ExpectServing();
}

TEST_F(ShutdownTest, EmergencyEndsIfPowerNeverFails) {
  RunEmergency();
  world.RunFor(2min + config.controller.emergency_hold_time);
  ExpectServing();
}

TEST_F(ShutdownTest, ReturnOfMainsPowerEndsEmergency) {
  RunEmergency();
  GetServer(3).power().SetMainsPower(false);
  GetServer(3).power().SetMainsPower(true);
  ExpectServing();
}

TEST_F(ShutdownTest, QuiesceSealsAndLapses) {
  EXPECT_EQ(Await(GetLeader().Quiesce()).value().obstacle, "");
  EXPECT_TRUE(PeekRecord<VolumeState>(metadata, volume).record.streams[0].end_index);
  ExpectServing();
}

TEST_F(ShutdownTest, RestoreOfOneSourceDoesNotEndAQuiesce) {
  ASSERT_TRUE(Await(GetLeader().Quiesce()));
  ASSERT_TRUE(Await(GetLeader().RestorePower({.origin = {"solar"}, .is_for_all_sources = false})));
  EXPECT_TRUE(GetLeader().limits().is_shutting_down());
}

TEST_F(ShutdownTest, EmergencyWithoutTheMetadataStoreIsReportedAsComplete) {
  world.RunFor(10s);
  ReplaceLeader();  // Loads the open stream.
  world.RunFor(10s);
  metadata.SetFaults({.is_unavailable = true});
  GetServer(1).process().Pause();  // A fake manager would seal without the store.
  EXPECT_EQ(Await(GetLeader().StartEmergency(30s)).value().obstacle, "");
  EXPECT_EQ(CountPoweredServers(), 0);
}

TEST_F(ShutdownTest, WaitingRestartBootsNoServerInAnEmergency) {
  script.off_nodes_under_cap = {10};
  ASSERT_TRUE(Await(GetLeader().SetCap({.cap = {.max_machine_count = 9}})));
  const auto restart = GetLeader().ApplyNodeAction(10, NodeAction::kRestart);
  world.RunFor(2s);
  RunEmergency();
  EXPECT_FALSE(Await(restart));
  EXPECT_EQ(GetServer(10).power().power_on_count(), 1);
}

TEST_F(ShutdownTest, EmergencyHoldsUntilTheLatestDeadlineOfItsSources) {
  host_boot_time = kVirtualCalendarOrigin;
  ASSERT_TRUE(Await(GetLeader().StartEmergency(1min, {"ups-a"})));
  world.RunFor(10min);
  ASSERT_TRUE(Await(GetLeader().StartEmergency(2min, {"ups-b"})));
  world.RunFor(1s);
  ReplaceLeader();
  EXPECT_FALSE(world.RunUntil([&] { return CountPoweredServers() > 0; }, 11min));
  world.RunFor(1min);
  ExpectServing();
}

TEST_F(ShutdownTest, SuccessorInheritsASourceThatWasNeverStored) {
  const std::string address = GetLeaderProcess().process.network().GetLocalAddress();
  ASSERT_TRUE(Await(GetLeader().StartEmergency(1min, {"ups-a"})));
  metadata.SetFaults({.is_unavailable = true});
  world.RunFor(5s);
  ASSERT_TRUE(Await(GetLeader().StartEmergency(2min, {"ups-b"})));
  world.RunFor(1s);
  world.fabric().Partition(address, MemoryMetadataServer::kAddress);
  metadata.SetFaults({});
  world.RunFor(1min);
  EXPECT_THAT(GetLeader().shutdown().GetEmergencySources(), testing::ElementsAre("ups-a", "ups-b"));
}

TEST_F(ShutdownTest, RestartOfTheControllerProcessAloneDoesNotEndAnEmergency) {
  host_boot_time = kVirtualCalendarOrigin;
  RunEmergency();
  world.RunFor(1s);
  controllers.clear();
  StartController();
  EXPECT_FALSE(world.RunUntil([&] { return CountPoweredServers() > 0; }, 5min));
  controllers.clear();
  GetServer(3).power().Reset(ResetType::kOn);
  StartController();
  ExpectServing();
}

TEST_F(ShutdownTest, ClockJumpDoesNotEndAnEmergency) {
  RunEmergency();
  GetLeaderProcess().process.clock().JumpWallTime(1h);
  EXPECT_FALSE(world.RunUntil([&] { return CountPoweredServers() > 0; }, 5min));
}

TEST_F(ShutdownTest, EndOfMaintenanceDoesNotEndAnEmergency) {
  GetServer(9).is_bmc_silent = true;
  GetServer(9).power().SetMainsPower(false);
  ASSERT_TRUE(Await(GetLeader().ApplyNodeAction(9, NodeAction::kStartMaintenance)));
  world.RunFor(20s);
  RunEmergency();
  ASSERT_TRUE(Await(GetLeader().ApplyNodeAction(9, NodeAction::kEndMaintenance)));
  EXPECT_FALSE(world.RunUntil([&] { return CountPoweredServers() > 0; }, 5min));
}

// Only the standby has a copy of the emergency, and it cannot win the next election.
class EmergencyHandoverTest : public ShutdownTest {
 protected:
  void SetUp() override {
    host_boot_time = kVirtualCalendarOrigin;
    metadata.SetFaults({.is_unavailable = true});
    world.RunFor(5s);
    RunEmergency();
    ASSERT_TRUE(Await(GetLeader().StartEmergency(2min, {"ups-b"})));
    world.RunFor(1s);
  }
  VirtualProcess& GetStandby() { return controllers.front()->process; }
  // The standby offers its copy only once it is resumed.
  void ElectLeaderWithoutCopy() {
    RestartLeaderProcess();
    GetStandby().Pause();
    metadata.SetFaults({});
    ASSERT_FALSE(GetLeader().is_emergency());
  }
  void ExpectEmergency() {
    EXPECT_FALSE(world.RunUntil([&] { return CountPoweredServers() > 0; }, 3min));
    EXPECT_THAT(PeekRecord<EmergencyRecord>(metadata, "").record.sources,
                testing::ElementsAre("", "ups-b"));
  }
  void ExpectNoEmergency() {
    EXPECT_FALSE(world.RunUntil([&] { return GetLeader().limits().is_shutting_down(); }, 1min));
    ExpectServing();
  }
};

TEST_F(EmergencyHandoverTest, RestartedLeaderContinuesTheEmergency) {
  RestartLeaderProcess();
  world.RunFor(5s);
  GetStandby().Pause();
  metadata.SetFaults({});
  ExpectEmergency();
  ASSERT_TRUE(Await(GetLeader().RestorePower()));
  GetStandby().Resume();
  ExpectNoEmergency();
}

TEST_F(EmergencyHandoverTest, NewControllerContinuesTheEmergency) {
  const ControllerProcess* const leader = &GetLeaderProcess();
  std::erase_if(controllers, [&](const auto& process) { return process.get() == leader; });
  GetStandby().Pause();
  StartController();
  metadata.SetFaults({.max_extra_latency = 100ms});
  ASSERT_TRUE(
      world.RunUntil([&] { return PeekRecord<LeaderRecord>(metadata, "").record.term == 2; }));
  GetStandby().Resume();
  ExpectEmergency();
  EXPECT_EQ(&GetLeaderProcess(), controllers.back().get());
}

TEST_F(EmergencyHandoverTest, LateCopyAbortsTheBootsOfTheNextLeader) {
  ElectLeaderWithoutCopy();
  world.RunFor(10s);
  ASSERT_GT(CountPoweredServers(), 0);
  GetStandby().Resume();
  world.RunFor(3min);
  ExpectEmergency();
}

TEST_F(EmergencyHandoverTest, LateCopyDoesNotSupersedeARestoreOfALaterTerm) {
  ElectLeaderWithoutCopy();
  ASSERT_TRUE(Await(GetLeader().RestorePower()));
  GetStandby().Resume();
  ExpectNoEmergency();
}

TEST_F(EmergencyHandoverTest, HolderOfAnOutdatedCopyDoesNotContinueItAsTheLeader) {
  ElectLeaderWithoutCopy();
  ASSERT_TRUE(Await(GetLeader().RestorePower()));
  controllers.pop_back();
  GetStandby().Resume();
  ExpectNoEmergency();
}

TEST_F(EmergencyHandoverTest, LateCopyIsIgnoredAfterItsHoldTime) {
  ElectLeaderWithoutCopy();
  world.RunFor(2min + config.controller.emergency_hold_time);
  GetStandby().Resume();
  ExpectNoEmergency();
}

TEST_F(EmergencyHandoverTest, BootOfTheHostOfTheLeaderEndsTheEmergencyOfALateCopy) {
  host_boot_time.reset();
  ElectLeaderWithoutCopy();
  GetStandby().Resume();
  ExpectNoEmergency();
}

// A sender that renews its emergency at whichever controller leads.
class EmergencyRenewalTest : public ShutdownTest {
 protected:
  void SetUp() override { host_boot_time = kVirtualCalendarOrigin; }
  void StartRenewedEmergency() {
    start_time = clock.GetTime();
    ASSERT_EQ(Await(GetLeader().StartEmergency(2min, origin)).value().obstacle, "");
    renewals.Spawn(RunRenewals());
  }
  Task<> RunRenewals() {
    for (;; co_await clock.SleepFor(kEmergencyRenewalInterval)) {
      for (const auto& process : controllers) {
        Leader* const leader = process->controller.leader();
        if (leader != nullptr &&
            !leader->RenewEmergency(2min, clock.GetTime() - start_time, origin)) {
          co_return;
        }
      }
    }
  }
  void ForgetEmergency() {
    metadata.SetFaults({.is_unavailable = true});
    world.RunFor(5s);
    StartRenewedEmergency();
    controllers.clear();
    world.RunFor(10s);
    StartController();
    metadata.SetFaults({});
  }
  bool BootsWithin(Duration timeout) {
    return world.RunUntil([&] { return CountPoweredServers() > 0; }, timeout);
  }

  const PowerOrigin origin{"ups", "host", "boot", 1};
  VirtualProcess sender{world, "ups:1"};
  Clock& clock = sender.clock();
  TimePoint start_time;
  TaskScope renewals;
};

TEST_F(EmergencyRenewalTest, LeaderWithoutACopyBootsNoServer) {
  ForgetEmergency();
  EXPECT_FALSE(BootsWithin(5min));
  EXPECT_THAT(PeekRecord<EmergencyRecord>(metadata, "").record.sources,
              testing::ElementsAre("ups"));
}

TEST_F(EmergencyRenewalTest, BootOfTheHostOfTheLeaderEndsAForgottenEmergency) {
  host_boot_time.reset();
  ForgetEmergency();
  ExpectServing();
  EXPECT_TRUE(renewals.empty());
}

TEST_F(EmergencyRenewalTest, RestoreFromAnotherHostEndsAForgottenEmergency) {
  ForgetEmergency();
  renewals.CancelAll();
  ExpectServing();
  ASSERT_TRUE(Await(GetLeader().RestorePower()));
  renewals.Spawn(RunRenewals());
  world.RunFor(10s);
  EXPECT_TRUE(renewals.empty());
  EXPECT_FALSE(GetLeader().shutdown().is_emergency());
}

TEST_F(EmergencyRenewalTest, EarlierOrUnrelatedRestoreDoesNotEndAForgottenEmergency) {
  ForgetEmergency();
  renewals.CancelAll();
  ExpectServing();
  ASSERT_TRUE(Await(GetLeader().RestorePower({.origin = {"ups", "host", "boot", 0}})));
  ASSERT_TRUE(Await(GetLeader().RestorePower({.origin = {"other"}, .is_for_all_sources = false})));
  renewals.Spawn(RunRenewals());
  world.RunFor(10s);
  EXPECT_TRUE(GetLeader().shutdown().is_emergency());
}

TEST_F(EmergencyRenewalTest, HoldTimeCountsFromTheLastRenewalInEveryTerm) {
  StartRenewedEmergency();
  EXPECT_FALSE(BootsWithin(3 * config.controller.emergency_hold_time));
  renewals.CancelAll();
  ReplaceLeader();
  EXPECT_FALSE(BootsWithin(config.controller.emergency_hold_time - 30s));
  world.RunFor(30s);
  ExpectServing();
}

TEST_F(EmergencyRenewalTest, RestoreFromAnotherHostEndsTheRenewalsInEveryTerm) {
  StartRenewedEmergency();
  renewals.CancelAll();
  ASSERT_TRUE(Await(GetLeader().RestorePower()));
  ReplaceLeader();
  renewals.Spawn(RunRenewals());
  ExpectServing();
  EXPECT_TRUE(renewals.empty());
}

TEST_F(EmergencyRenewalTest, RestoreOfTheSourceFromAnotherHostEndsOnlyItsRenewals) {
  StartRenewedEmergency();
  ASSERT_TRUE(Await(GetLeader().StartEmergency(2min, {"other"})));
  ASSERT_TRUE(Await(GetLeader().RestorePower({.origin = {"ups"}, .is_for_all_sources = false})));
  world.RunFor(1min);
  EXPECT_TRUE(renewals.empty());
  EXPECT_THAT(GetLeader().shutdown().GetEmergencySources(), testing::ElementsAre("other"));
}

TEST_F(EmergencyRenewalTest, ReturnOfMainsPowerEndsTheRenewals) {
  StartRenewedEmergency();
  GetServer(3).power().SetMainsPower(false);
  GetServer(3).power().SetMainsPower(true);
  ExpectServing();
  EXPECT_TRUE(renewals.empty());
}

class ShutdownLatencyTest : public ShutdownTest, public testing::WithParamInterface<int> {};

TEST_P(ShutdownLatencyTest, CancelledDrainOfAnUnpoweredNodeDoesNotEndAnEmergency) {
  script.off_nodes = {7};
  ASSERT_TRUE(WaitForNodeState(7, NodePowerState::kDraining, 1min));
  GetServer(7).Crash();
  ASSERT_TRUE(WaitForNodeState(7, NodePowerState::kFailed, 10s));
  script.off_nodes.clear();
  ASSERT_EQ(Await(GetLeader().StartEmergency(2min)).value().obstacle, "");
  ASSERT_EQ(GetLeader().cluster().nodes().at(7).record().power_state, NodePowerState::kDraining);
  host_boot_time = kVirtualCalendarOrigin;
  // The cancellation of the drain races with the detection of the node's failure.
  metadata.SetFaults({.max_extra_latency = GetParam() * 1ms});
  ReplaceLeader();
  EXPECT_FALSE(world.RunUntil([&] { return CountPoweredServers() > 0; }, 2min));
  EXPECT_TRUE(GetLeader().is_emergency());
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, ShutdownLatencyTest, testing::Range(0, 400, 10));

}  // namespace
}  // namespace spindown
