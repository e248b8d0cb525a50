#include "controller/testing/controller_fixture.h"
#include "controller/volumes/volume_status.h"

namespace spindown {
namespace {

using testing::ElementsAre;

class NodeServiceTest : public ControllerFixture {
 protected:
  Result<> ApplyAction(NodeId node, NodeAction action) {
    return Await(GetLeader().ApplyNodeAction(node, action));
  }
  std::vector<NodeId> GetHomeNodes() const {
    const RunState run = PeekRecord<VolumeState>(metadata, volume).record.runs.at(0);
    return {run.homes.at(0).disk.node, run.homes.at(1).disk.node};
  }
  uint32_t GetRedundancy() {
    const LeaderView& view = GetLeader().view();
    return GetVolumeStatus(view, view.cluster.volumes().at(volume)).redundancy;
  }

  const VolumeId volume = CreateVolume();
};

TEST_F(NodeServiceTest, RefreshOfALargeClusterRequestsNoCounters) {
  const auto requests_activity = [&] {
    GetServer(5).heartbeat_requests.clear();
    EXPECT_TRUE(Await(GetLeader().RefreshReports()));
    EXPECT_FALSE(GetServer(5).heartbeat_requests.empty());
    return std::ranges::any_of(GetServer(5).heartbeat_requests,
                               &RequestHeartbeatRequest::needs_activity);
  };
  EXPECT_TRUE(requests_activity());
  VolumeRecord record = PeekRecord<VolumeRecord>(metadata, CreateVolume("last")).record;
  while (++record.id <= 4097) {
    record.name = fmt::format("volume-{}", record.id);
    PutRecord(metadata, record);
  }
  ReplaceLeader();
  EXPECT_FALSE(requests_activity());
}

TEST_F(NodeServiceTest, RestartCompletesAfterRejoiningFromEveryState) {
  script.off_nodes = {5};
  GetServer(6).Crash();
  world.RunFor(20s);
  for (const NodeId node : {6, 5, 4}) {
    ASSERT_TRUE(ApplyAction(node, NodeAction::kRestart));
    EXPECT_EQ(GetServer(node).start_count, 2);
  }
}

TEST_F(NodeServiceTest, RestartRespectsHardCap) {
  script.off_nodes_under_cap = {5};
  ASSERT_TRUE(Await(GetLeader().SetCap({.shed_percent = 10})));
  EXPECT_TRUE(HasError(ApplyAction(5, NodeAction::kRestart), ErrorCode::kConflict));
}

TEST_F(NodeServiceTest, PowerCutIsDetectedAsFailure) {
  ASSERT_TRUE(ApplyAction(2, NodeAction::kPowerCut));
  EXPECT_EQ(GetNodeState(2), NodePowerState::kFailed);
  EXPECT_EQ(GetRedundancy(), 1);
}

TEST_F(NodeServiceTest, FailedDiskIsRepairedWithoutDelay) {
  GetServer(2).has_failed_disk = true;
  world.RunFor(6s);
  EXPECT_THAT(GetHomeNodes(), ElementsAre(1, 3));
}

TEST_F(NodeServiceTest, FailedNodeIsRepairedAfterTheDelayDespiteResets) {
  GetServer(2).can_start = false;
  GetServer(2).Crash();
  world.RunFor(config.controller.repair_delay - 10s);
  EXPECT_THAT(GetHomeNodes(), ElementsAre(1, 2));
  world.RunFor(20s);
  EXPECT_THAT(GetHomeNodes(), ElementsAre(1, 3));
  EXPECT_EQ(GetRedundancy(), 2);
}

TEST_F(NodeServiceTest, FailedNodeThatPinsFillingLogsIsRepairedEarly) {
  GetServer(2).Crash();
  GetServer(1).reports[volume].home_disks = {{.disk = {2, 0}, .pending_bytes = kGiB}};
  world.RunFor(20s);
  EXPECT_THAT(GetHomeNodes(), ElementsAre(1, 2));
  GetServer(1).reports[volume].backlog_fraction = 0.7;
  world.RunFor(6s);
  EXPECT_THAT(GetHomeNodes(), ElementsAre(1, 3));
}

TEST_F(NodeServiceTest, FailedTargetWithoutPendingDataIsReplacedEarlyIfTheLogsFill) {
  GetServer(2).Crash();
  VolumeReport& report = GetServer(1).reports[volume];
  report.home_disks = {{.disk = {2, 0}, .copy_bytes = kGiB}};
  report.offloaded_bytes = kGiB;
  world.RunFor(20s);
  EXPECT_THAT(GetHomeNodes(), ElementsAre(1, 2));
  report.backlog_fraction = 0.7;
  world.RunFor(6s);
  EXPECT_THAT(GetHomeNodes(), ElementsAre(1, 3));
}

TEST_F(NodeServiceTest, NodeThatIsOffIsNeitherDegradedNorRepaired) {
  script.off_nodes = {2};
  world.RunFor(2 * config.controller.repair_delay);
  EXPECT_THAT(GetHomeNodes(), ElementsAre(1, 2));
  EXPECT_EQ(GetRedundancy(), 2);
}

TEST_F(NodeServiceTest, RunningNodeIsEvacuatedBeforeRemoval) {
  ASSERT_TRUE(ApplyAction(1, NodeAction::kRemove));
  EXPECT_THAT(GetHomeNodes(), ElementsAre(3, 2));
  world.RunFor(5min);
  EXPECT_FALSE(GetServer(1).is_powered());
  EXPECT_TRUE(HasError(ApplyAction(1, NodeAction::kRestart), ErrorCode::kNotFound));
}

TEST_F(NodeServiceTest, DestroyedNodeWithStreamIsRemovedImmediately) {
  AddStream(volume, 2, 5);
  GetServer(2).Crash();
  ReplaceLeader();
  ASSERT_TRUE(Await(GetLeader().DeclareDestroyed({2})));
  world.RunFor(6s);
  EXPECT_TRUE(GetServer(1).views[2].is_removed);
  EXPECT_THAT(GetHomeNodes(), ElementsAre(1, 3));
}

TEST_F(NodeServiceTest, RetiredDiskLosesItsHomesAndLog) {
  ASSERT_TRUE(Await(GetLeader().StartEvacuation({.unit = {2, 0}})));
  world.RunFor(6s);
  EXPECT_THAT(GetHomeNodes(), ElementsAre(1, 3));
  EXPECT_TRUE(GetServer(1).views[2].disks[0].should_drain_log);
  EXPECT_FALSE(GetServer(1).views[2].disks[1].should_drain_log);
}

TEST_F(NodeServiceTest, UnreportedStreamDelaysTheEndOfADrain) {
  const EvacuationRequest drain{.unit = {5}};
  AddStream(volume, 5, 6);
  ASSERT_TRUE(Await(GetLeader().StartEvacuation(drain)));
  world.RunFor(10s);
  const EvacuationProgress progress = Await(GetLeader().GetEvacuationProgress(drain)).value();
  EXPECT_FALSE(progress.is_complete);
  EXPECT_EQ(progress.stream_count, 1);
  RemoveStreams(volume);
  ReplaceLeader();
  world.RunFor(10s);
  EXPECT_TRUE(Await(GetLeader().GetEvacuationProgress(drain))->is_complete);
}

TEST_F(NodeServiceTest, DrainNamesAPartnerThatIsStoppedForMaintenance) {
  const EvacuationRequest drain{.unit = {1}};
  ASSERT_THAT(GetHomeNodes(), ElementsAre(1, 2));
  ASSERT_TRUE(ApplyAction(2, NodeAction::kStartMaintenance));
  world.RunFor(10s);
  GetServer(2).Crash();
  ASSERT_TRUE(WaitForNodeState(2, NodePowerState::kFailed, 10s));
  ASSERT_TRUE(Await(GetLeader().StartEvacuation(drain)));
  EXPECT_THAT(Await(GetLeader().GetEvacuationProgress(drain))->blocked_reason,
              testing::HasSubstr("node end-maintenance n02"));
}

TEST_F(NodeServiceTest, UndrainStopsARemoval) {
  AddStream(volume, 5, 6);
  const auto removal = GetLeader().ApplyNodeAction(5, NodeAction::kRemove);
  world.RunFor(5s);
  ASSERT_TRUE(ApplyAction(5, NodeAction::kUndrain));
  RemoveStreams(volume);
  EXPECT_TRUE(HasError(Await(removal), ErrorCode::kConflict));
  ReplaceLeader();
  world.RunFor(1min);
  EXPECT_FALSE(PeekRecord<NodeRecord>(metadata, NodeId{5}).record.is_removed);
}

TEST_F(NodeServiceTest, NextLeaderCompletesARemovalWithoutAClient) {
  AddStream(volume, 5, 6);
  GetLeader().ApplyNodeAction(5, NodeAction::kRemove);
  GetServer(5).Crash();
  world.RunFor(10s);
  EXPECT_FALSE(PeekRecord<NodeRecord>(metadata, NodeId{5}).record.is_removed);
  ReplaceLeader();
  RemoveStreams(volume);
  world.RunFor(10s);
  EXPECT_TRUE(PeekRecord<NodeRecord>(metadata, NodeId{5}).record.is_removed);
}

TEST_F(NodeServiceTest, OnlyOneRestartIsPreparedAtATime) {
  ASSERT_TRUE(ApplyAction(5, NodeAction::kPrepareRestart));
  ReplaceLeader();
  EXPECT_TRUE(HasError(ApplyAction(6, NodeAction::kPrepareRestart), ErrorCode::kConflict));
  ASSERT_TRUE(ApplyAction(5, NodeAction::kUndrain));
  EXPECT_TRUE(ApplyAction(6, NodeAction::kPrepareRestart));
}

}  // namespace
}  // namespace spindown
