// A copy in an unknown state permits no step that relies on it.

#include "controller/membership/restart_preparer.h"
#include "controller/testing/controller_fixture.h"
#include "controller/volumes/volume_status.h"

namespace spindown {
namespace {

// The homes are on the nodes 1 and 2, and have those IDs.
class VerifiedCopyTest : public ControllerFixture {
 protected:
  static constexpr NodeId kManager = 5;

  VerifiedCopyTest() {
    script.preferred_manager = kManager;
    volume_ = CreateVolume();
    world.RunFor(2s);
  }

  VolumeReport& GetReport() { return GetServer(kManager).reports.at(volume_); }
  VolumeState GetState() const { return PeekRecord<VolumeState>(metadata, volume_).record; }
  void StoreState(const VolumeState& state) {
    GetReport().layout_revision = PutRecord(metadata, state);
  }
  // Reports both homes as verified in the first boot of their nodes.
  void ReportHomes() {
    const VolumeState state = GetState();
    for (const HomeRecord& home : state.runs[0].homes) {
      GetReport().homes.push_back(
          {.id = home.id, .disk = home.disk, .verified_boot_id = 1, .is_intact = true});
    }
  }
  // As `status` does.
  uint32_t GetRefreshedRedundancy() {
    EXPECT_TRUE(Await(GetLeader().RefreshReports()));
    const LeaderView& view = GetLeader().view();
    return GetVolumeStatus(view, view.cluster.volumes().at(volume_)).redundancy;
  }
  uint32_t GetRedundancy() {
    world.RunFor(2s);
    const LeaderView& view = GetLeader().view();
    return GetVolumeStatus(view, view.cluster.volumes().at(volume_)).redundancy;
  }
  void RestartUnplanned(NodeId node) {
    GetServer(node).power().Reset(ResetType::kForceOff);
    NodeRecord record = PeekRecord<NodeRecord>(metadata, node).record;
    record.unplanned_boot_id = record.boot_id + 1;
    PutRecord(metadata, record);
    GetServer(node).power().PowerOnImmediately();
    world.RunFor(2s);
  }
  [[nodiscard]] bool CrashAndStartBoot(NodeId node) {
    GetServer(node).power().Reset(ResetType::kForceOff);
    if (!WaitForNodeState(node, NodePowerState::kFailed, 5s)) return false;
    GetServer(node).power().Reset(ResetType::kOn);
    return WaitForNodeState(node, NodePowerState::kBooting, 20s);
  }
  [[nodiscard]] bool PowerOffNode(NodeId node) {
    script.off_nodes = {node};
    const bool is_off = WaitForNodeState(node, NodePowerState::kOff, 1min);
    world.RunFor(30s);
    return is_off;
  }

  void CrashNode(NodeId node) {
    GetServer(node).power().SetMainsPower(false);
    EXPECT_TRUE(WaitForNodeState(node, NodePowerState::kFailed, 5s));
  }
  // Damages the home on node 1 after the leader has read the state, and before its commit.
  Result<std::vector<VolumeLoss>> DestroyNodeWhileItsPartnerIsDamaged(NodeId node) {
    const VolumeEntry& volume = GetLeader().cluster().volumes().at(volume_);
    VolumeState state = GetState();
    const Revision revision = PutRecord(metadata, state);
    auto losses = GetLeader().DeclareDestroyed({node});
    EXPECT_TRUE(world.RunUntil([&] { return volume.state_revision >= revision; }));
    state.runs[0].homes[0].is_damaged = true;
    PutRecord(metadata, state);
    return Await(std::move(losses));
  }

  VolumeId volume_ = 0;
};

TEST_F(VerifiedCopyTest, StoredVerificationDecidesWithoutAReport) {
  VolumeState state = GetState();
  state.runs[0].homes[1].watermark = {10};
  StoreState(state);
  GetReport().record_revision = 0;
  RestartUnplanned(2);
  ReplaceLeader();
  world.RunFor(2s);
  StoreState(state);
  EXPECT_EQ(GetRedundancy(), 1);
}

TEST_F(VerifiedCopyTest, StoredStreamsAndLossesCountUntilTheManagerHasLoaded) {
  AddStream(volume_, 3, 4);
  StoreState(GetState());
  GetReport().record_revision = 0;
  EXPECT_EQ(GetRedundancy(), 2);
  GetServer(3).power().Reset(ResetType::kForceOff);
  ASSERT_TRUE(WaitForNodeState(3, NodePowerState::kFailed, 5s));
  EXPECT_EQ(GetRedundancy(), 1);
  VolumeState state = GetState();
  state.lost_ranges = {{0, kMiB}};
  StoreState(state);
  EXPECT_EQ(GetRedundancy(), 0);
}

TEST_F(VerifiedCopyTest, CrashWhileReportsAreMissingLeavesOneCopy) {
  const int64_t record_revision = std::exchange(GetReport().record_revision, 0);
  EXPECT_EQ(GetRedundancy(), 2);
  RestartUnplanned(kNodeCount);
  EXPECT_EQ(GetRedundancy(), 1);
  GetReport().record_revision = record_revision;
  EXPECT_EQ(GetRedundancy(), 2);
}

TEST_F(VerifiedCopyTest, CrashedNodeIsUnverifiedWhileItBoots) {
  ASSERT_TRUE(CrashAndStartBoot(2));
  EXPECT_EQ(GetRedundancy(), 1);
  EXPECT_EQ(GetServer(kManager).views.at(2).unplanned_boot_id, 2);
}

TEST_F(VerifiedCopyTest, CrashedNodeStaysFailedAfterAnAbortedBoot) {
  ASSERT_TRUE(CrashAndStartBoot(2));
  script.off_nodes_under_cap = {2};
  ASSERT_TRUE(Await(GetLeader().SetCap({.cap = {.max_machine_count = kNodeCount - 1}})));
  EXPECT_EQ(GetRedundancy(), 1);
  EXPECT_EQ(CountEvents("node_forced_off"), 1);
  EXPECT_EQ(GetNodeState(2), NodePowerState::kFailed);
}

TEST_F(VerifiedCopyTest, DamagedPartnerPermitsNoDestructionOfAServerThatIsOff) {
  ASSERT_TRUE(PowerOffNode(2));
  VolumeState state = GetState();
  state.runs[0].homes[0].is_damaged = true;
  StoreState(state);
  EXPECT_TRUE(HasError(Await(GetLeader().DeclareDestroyed({2})), ErrorCode::kConflict));
}

TEST_F(VerifiedCopyTest, AcceptLossRefusesALossOfALaterBoot) {
  GetReport().phase = ManagerPhase::kRecovering;
  world.RunFor(2s);
  auto accepted = GetLeader().AcceptVolumeLoss(volume_);
  RestartUnplanned(2);
  GetReport().outdated_homes = {2};
  EXPECT_TRUE(HasError(Await(std::move(accepted)), ErrorCode::kConflict));
  EXPECT_EQ(CountEvents("volume_loss_accepted"), 0);
}

TEST_F(VerifiedCopyTest, RepeatedAcceptLossRenewsTheConsent) {
  GetReport().outdated_homes = {2};
  world.RunFor(2s);
  for (const size_t event_count : {1, 2}) {
    EXPECT_TRUE(HasError(Await(GetLeader().AcceptVolumeLoss(volume_)), ErrorCode::kTimeout));
    EXPECT_EQ(CountEvents("volume_loss_accepted"), event_count);
  }
}

TEST_F(VerifiedCopyTest, ServerThatIsOffInMaintenanceIsLostButMayReturn) {
  ASSERT_TRUE(PowerOffNode(2));
  EXPECT_EQ(GetRedundancy(), 2);
  ASSERT_TRUE(Await(GetLeader().ApplyNodeAction(2, NodeAction::kStartMaintenance)));
  EXPECT_EQ(GetRedundancy(), 1);
  const DiskView& disk = GetServer(kManager).views.at(2).disks.at(0);
  EXPECT_TRUE(disk.is_lost && disk.may_return);
}

TEST_F(VerifiedCopyTest, NodeInMaintenanceIsNoPartner) {
  const LeaderView& view = GetLeader().view();
  ASSERT_TRUE(Await(GetLeader().ApplyNodeAction(1, NodeAction::kStartMaintenance)));
  EXPECT_TRUE(CheckNoDuties(view, view.cluster.nodes().at(1)));
  ASSERT_TRUE(Await(GetLeader().ApplyNodeAction(2, NodeAction::kStartMaintenance)));
  EXPECT_FALSE(CheckNoDuties(view, view.cluster.nodes().at(2)));
}

TEST_F(VerifiedCopyTest, GracefulRestartDoesNotBootAServerInMaintenance) {
  ASSERT_TRUE(Await(GetLeader().ApplyNodeAction(7, NodeAction::kStartMaintenance)));
  GetServer(7).power().Reset(ResetType::kForceOff);
  ASSERT_TRUE(WaitForNodeState(7, NodePowerState::kFailed, 5s));
  EXPECT_FALSE(Await(GetLeader().ApplyNodeAction(7, NodeAction::kRestartGracefully)));
  EXPECT_FALSE(GetServer(7).is_powered());
}

TEST_F(VerifiedCopyTest, LeaderLoadsTheUnknownNodeOfAHome) {
  constexpr NodeId kNewNode = kNodeCount + 1;
  PutRecord(metadata,
            NodeRecord{.id = kNewNode, .address = "n11:1", .disk_count = 2, .boot_id = 1});
  VolumeState state = GetState();
  state.runs[0].homes[1].disk.node = kNewNode;
  StoreState(state);
  world.RunFor(2s);
  EXPECT_TRUE(GetLeader().observation().nodes.contains(kNewNode));
}

TEST_F(VerifiedCopyTest, SleepOfAVolumeWithoutAManagerEnds) {
  for (FakeServer& server : servers) server.power().SetMainsPower(false);
  world.RunFor(5s);
  EXPECT_FALSE(Await(GetLeader().CreateVolume({.name = "unmanaged", .size = kGiB})));
  ASSERT_EQ(GetEpoch(volume_ + 1).manager, 0);
  script.ignores_commands = true;
  EXPECT_TRUE(Await(GetLeader().SetVolumeSleeping(volume_ + 1, /*should_sleep=*/true)));
}

TEST_F(VerifiedCopyTest, NodesThatFailWhileReportsAreMissingMayHoldAStream) {
  GetServer(kManager).omits_loaded_reports = true;
  EXPECT_EQ(GetRedundancy(), 2);
  AddStream(volume_, 3, 4);
  CrashNode(3);
  EXPECT_EQ(GetRedundancy(), 1);
  GetServer(4).has_failed_disk = true;
  EXPECT_EQ(GetRedundancy(), 0);
  RemoveStreams(volume_);
  GetServer(kManager).omits_loaded_reports = false;
  EXPECT_EQ(GetRedundancy(), 2);
}

TEST_F(VerifiedCopyTest, EarlierCrashLowersTheRedundancyOnlyWhileReportsAreMissing) {
  CrashNode(kNodeCount);
  ASSERT_EQ(GetRedundancy(), 2);
  GetServer(kManager).omits_loaded_reports = true;
  EXPECT_EQ(GetRedundancy(), 1);
  AddStream(volume_, 3, 4);
  CrashNode(3);
  EXPECT_EQ(GetRedundancy(), 0);
  GetServer(4).has_failed_disk = true;
  EXPECT_EQ(GetRedundancy(), 0);
  RemoveStreams(volume_);
  GetServer(kManager).omits_loaded_reports = false;
  EXPECT_EQ(GetRedundancy(), 2);
}

TEST_F(VerifiedCopyTest, NodeThatFailedBeforeTheLastReportMayHoldAStream) {
  world.fabric().Isolate(GetServer(3).address());
  ASSERT_TRUE(WaitForNodeState(3, NodePowerState::kFailed, 5s));
  ASSERT_EQ(GetRedundancy(), 2);
  GetServer(kManager).omits_loaded_reports = true;
  AddStream(volume_, 3, 4);
  EXPECT_EQ(GetRedundancy(), 1);
}

TEST_F(VerifiedCopyTest, IsolatedLeaderRulesOutNoStream) {
  world.fabric().Isolate(std::string(MemoryMetadataServer::kAddress));
  GetServer(kManager).omits_reports = true;
  for (const NodeId node : {3, 4, 6, 7, 8, 9}) world.fabric().Isolate(GetServer(node).address());
  AddStream(volume_, 3, 4);
  ASSERT_TRUE(world.RunUntil([&] { return CountEvents("leader_isolated") > 0; }, 10s));
  const LeaderView& view = GetLeader().view();
  EXPECT_EQ(GetVolumeStatus(view, view.cluster.volumes().at(volume_)).redundancy, 0);
}

TEST_F(VerifiedCopyTest, StreamCountsBeforeItsReportArrives) {
  GetServer(kManager).omits_reports = true;
  AddStream(volume_, 3, 4);
  CrashNode(3);
  EXPECT_EQ(GetRefreshedRedundancy(), 1);
  GetServer(kManager).omits_reports = false;
  GetReport().stream_copies = {{{DiskId{3, 0}, DiskId{4, 0}}, {1, 1}}};
  EXPECT_EQ(GetRedundancy(), 1);
}

TEST_F(VerifiedCopyTest, ReportThatWasBuiltBeforeTheRequestRulesOutNoStream) {
  GetServer(kManager).delayed_report_time = {
      GetLeader().store().term(), GetLeader().view().environment.GetTime().time_since_epoch()};
  AddStream(volume_, 3, 4);
  CrashNode(3);
  EXPECT_EQ(GetRefreshedRedundancy(), 1);
  RemoveStreams(volume_);
  GetServer(kManager).delayed_report_time.reset();
  EXPECT_EQ(GetRefreshedRedundancy(), 2);
}

TEST_F(VerifiedCopyTest, RunThatTheCachedRecordLacksCounts) {
  CrashNode(3);
  ASSERT_EQ(GetRedundancy(), 2);
  VolumeState state = GetState();
  state.runs.push_back({.homes = {{.id = 3, .disk = {3, 0}}, {.id = 4, .disk = {4, 0}}}});
  StoreState(state);
  EXPECT_EQ(GetRedundancy(), 1);
}

TEST_F(VerifiedCopyTest, UnloadedReportVerifiesNoHome) {
  ReportHomes();
  RestartUnplanned(2);
  ASSERT_EQ(GetRedundancy(), 1);
  CrashNode(1);
  ASSERT_EQ(GetRedundancy(), 0);
  GetServer(kManager).omits_loaded_reports = true;
  EXPECT_EQ(GetRedundancy(), 0);
}

TEST_F(VerifiedCopyTest, ReportOfANewerLayoutVerifiesNoCachedHome) {
  const VolumeState state = GetState();
  ReportHomes();
  RestartUnplanned(2);
  ASSERT_EQ(GetRedundancy(), 1);
  // The home is rebuilt in the new boot.
  GetReport().homes[1].verified_boot_id = 2;
  GetReport().homes[1].is_intact = false;
  StoreState(state);
  const LeaderView& view = GetLeader().view();
  const VolumeEntry& volume = view.cluster.volumes().at(volume_);
  ASSERT_TRUE(world.RunUntil(
      [&] { return volume.observation.report->layout_revision > volume.state_revision; }, 2s));
  EXPECT_EQ(GetVolumeStatus(view, volume).redundancy, 1);
  EXPECT_FALSE(IsVerifiedCopy(view.cluster, volume, state.runs[0].homes[1]));
  EXPECT_EQ(GetRedundancy(), 2);
}

TEST_F(VerifiedCopyTest, ResumedHeartbeatWithoutAReportRulesOutNoStream) {
  for (NodeId node = 1; node <= kNodeCount; ++node) {
    world.fabric().Isolate(GetServer(node).address());
  }
  world.RunFor(5s);
  AddStream(volume_, 3, 4);
  GetServer(kManager).omits_reports = true;
  for (const NodeId node : {NodeId{1}, kManager}) {
    world.fabric().Reconnect(GetServer(node).address());
  }
  ASSERT_TRUE(world.RunUntil([&] { return CountEvents("leader_isolation_ended") > 0; }, 1min));
  EXPECT_EQ(GetRedundancy(), 0);
}

TEST_F(VerifiedCopyTest, DelayedReportDoesNotReplaceANewerOne) {
  const VolumeReport delayed_report = GetReport();
  StoreState(GetState());
  GetReport().stream_copies = {{{DiskId{3, 0}, DiskId{4, 0}}, {1, 1}, /*is_damaged=*/true}};
  ASSERT_EQ(GetRedundancy(), 1);
  GetReport() = delayed_report;
  EXPECT_EQ(GetRedundancy(), 1);
}

TEST_F(VerifiedCopyTest, ServicedServerThatIsOffCountsOnlyOnceItIsVerified) {
  ReportHomes();
  ASSERT_TRUE(PowerOffNode(2));
  ASSERT_EQ(GetRedundancy(), 2);
  ASSERT_TRUE(Await(GetLeader().ApplyNodeAction(2, NodeAction::kStartMaintenance)));
  ASSERT_TRUE(Await(GetLeader().ApplyNodeAction(2, NodeAction::kEndMaintenance)));
  EXPECT_EQ(GetRedundancy(), 1);
  EXPECT_EQ(GetServer(kManager).views.at(2).unplanned_boot_id, 2);
}

TEST_F(VerifiedCopyTest, DestructionBesideAnErasedLogReportsLostData) {
  AddStream(volume_, 3, 4);
  GetServer(kManager).omits_loaded_reports = true;
  NodeRecord record = PeekRecord<NodeRecord>(metadata, 3).record;
  record.log_reset_boot_ids.assign(record.disk_count, record.boot_id + 1);
  PutRecord(metadata, record);
  RestartUnplanned(3);
  CrashNode(4);
  EXPECT_EQ(Await(GetLeader().DeclareDestroyed({4})).value().at(0).remaining_copy_count, 0);
}

TEST_F(VerifiedCopyTest, DestructionOfAWorkingServerComparesTheStateOfItsPartner) {
  EXPECT_TRUE(HasError(DestroyNodeWhileItsPartnerIsDamaged(2), ErrorCode::kConflict));
  EXPECT_FALSE(PeekRecord<NodeRecord>(metadata, 2).record.is_removed);
}

TEST_F(VerifiedCopyTest, DestructionOfAFailedServerCountsTheCopiesAtItsCommit) {
  CrashNode(2);
  world.RunFor(2s);
  EXPECT_EQ(DestroyNodeWhileItsPartnerIsDamaged(2).value().at(0).working_copy_count, 0);
}

TEST_F(VerifiedCopyTest, DestructionFailsIfTheNodeRegistersMeanwhile) {
  CrashNode(2);
  NodeRecord record = PeekRecord<NodeRecord>(metadata, 2).record;
  ++record.boot_id;
  PutRecord(metadata, record);
  EXPECT_TRUE(HasError(Await(GetLeader().DeclareDestroyed({2})), ErrorCode::kConflict));
  EXPECT_FALSE(PeekRecord<NodeRecord>(metadata, 2).record.is_removed);
}

TEST_F(VerifiedCopyTest, BootingPartnerPermitsNoDestruction) {
  ASSERT_TRUE(CrashAndStartBoot(1));
  EXPECT_TRUE(HasError(Await(GetLeader().DeclareDestroyed({2})), ErrorCode::kConflict));
}

TEST_F(VerifiedCopyTest, CancelledAcceptLossGivesUpNothing) {
  GetReport().phase = ManagerPhase::kRecovering;
  bool is_cancelled = false;
  world.RunFor(2s);
  auto accepted = GetLeader().AcceptVolumeLoss(volume_, [&] { return is_cancelled; });
  world.RunFor(2s);
  is_cancelled = true;
  GetReport().outdated_homes = {2};
  EXPECT_FALSE(Await(std::move(accepted)));
  EXPECT_EQ(CountEvents("volume_loss_accepted"), 0);
}

TEST_F(VerifiedCopyTest, CancelledGracefulRestartResetsNoServer) {
  AddStream(volume_, 3, 4);
  bool is_cancelled = false;
  auto restarted =
      GetLeader().ApplyNodeAction(3, NodeAction::kRestartGracefully, [&] { return is_cancelled; });
  world.RunFor(10s);
  ASSERT_EQ(PeekRecord<NodeRecord>(metadata, 3).record.restart_boot_id, 1);
  is_cancelled = true;
  RemoveStreams(volume_);
  EXPECT_FALSE(Await(std::move(restarted)));
  const NodeRecord record = PeekRecord<NodeRecord>(metadata, 3).record;
  EXPECT_EQ(record.boot_id, 1);
  EXPECT_EQ(record.restart_boot_id, 0);
}

TEST_F(VerifiedCopyTest, CancelledRestartDoesNotEndItsRepetition) {
  AddStream(volume_, 3, 4);
  bool is_cancelled = false;
  GetLeader().ApplyNodeAction(3, NodeAction::kRestartGracefully, [&] { return is_cancelled; });
  world.RunFor(10s);
  is_cancelled = true;
  auto repeated = GetLeader().ApplyNodeAction(3, NodeAction::kRestartGracefully);
  world.RunFor(10s);
  RemoveStreams(volume_);
  EXPECT_TRUE(Await(std::move(repeated)));
}

TEST_F(VerifiedCopyTest, MaintenanceThatStartsDuringTheCommitOfABootCancelsIt) {
  ASSERT_TRUE(PowerOffNode(7));
  NodeRecord record = PeekRecord<NodeRecord>(metadata, 7).record;
  record.is_in_maintenance = true;
  PutRecord(metadata, record);
  script.off_nodes = {};
  EXPECT_FALSE(world.RunUntil([&] { return GetServer(7).is_powered(); }, 1min));
}

TEST_F(VerifiedCopyTest, ConsentForHomesIsWithdrawnBeforeTheCommandFails) {
  GetReport().outdated_homes = {2};
  world.RunFor(2s);
  EXPECT_TRUE(HasError(Await(GetLeader().AcceptVolumeLoss(volume_)), ErrorCode::kTimeout));
  ASSERT_EQ(CountEvents("volume_loss_accepted"), 1);
  EXPECT_TRUE(PeekRecord<VolumeRecord>(metadata, volume_).record.abandoned_homes.empty());
}

TEST_F(VerifiedCopyTest, NextLeaderWithdrawsTheConsentForHomes) {
  GetReport().outdated_homes = {2};
  world.RunFor(2s);
  GetLeader().AcceptVolumeLoss(volume_);
  const auto has_consent = [&] {
    world.RunFor(10s);
    return !PeekRecord<VolumeRecord>(metadata, volume_).record.abandoned_homes.empty();
  };
  ASSERT_TRUE(has_consent());
  ReplaceLeader();
  EXPECT_FALSE(has_consent());
}

TEST_F(VerifiedCopyTest, ConsentEndsWithItsCommandOrItsLeader) {
  GetReport().phase = ManagerPhase::kRecovering;
  GetReport().lost_streams = {1};
  const auto has_consent = [&] {
    world.RunFor(10s);
    return !PeekRecord<VolumeRecord>(metadata, volume_).record.abandoned_streams.empty();
  };
  ASSERT_FALSE(has_consent());
  bool is_cancelled = false;
  GetLeader().AcceptVolumeLoss(volume_, [&] { return is_cancelled; });
  ASSERT_TRUE(has_consent());
  is_cancelled = true;
  EXPECT_FALSE(has_consent());
  GetLeader().AcceptVolumeLoss(volume_);
  ASSERT_TRUE(has_consent());
  ReplaceLeader();
  EXPECT_FALSE(has_consent());
}

}  // namespace
}  // namespace spindown
