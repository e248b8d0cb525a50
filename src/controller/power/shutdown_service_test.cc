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

}  // namespace
}  // namespace spindown
