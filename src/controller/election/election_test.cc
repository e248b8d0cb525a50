#include "controller/testing/controller_fixture.h"

namespace spindown {
namespace {

using ElectionTest = ControllerFixture;

TEST_F(ElectionTest, StandbyTakesOverWithoutMovingManagersOrFailingNodes) {
  const VolumeId volume = CreateVolume();
  ReplaceLeader();
  world.RunFor(10s);
  EXPECT_EQ(GetLeader().store().term(), 2);
  EXPECT_EQ(GetEpoch(volume).epoch, 1);
  EXPECT_EQ(CountEvents("node_failed"), 0);
}

TEST_F(ElectionTest, ReportsThatArriveDuringTheLoadAreKept) {
  const ControllerProcess* const leader = &GetLeaderProcess();
  std::erase_if(controllers, [&](const auto& process) { return process.get() == leader; });
  metadata.SetServiceTimes({.request_time = 80ms});
  ASSERT_TRUE(
      world.RunUntil([&] { return PeekRecord<LeaderRecord>(metadata, "").record.term == 2; }, 10s));
  world.RunFor(1500ms);
  ASSERT_EQ(controllers.front()->controller.leader(), nullptr);
  for (FakeServer& server : servers) server.omits_reports = true;
  for (const auto& [id, node] : GetLeader().cluster().nodes()) {
    EXPECT_TRUE(node.lifecycle.report_time()) << id;
    EXPECT_EQ(
        std::ranges::count(GetServer(id).heartbeat_requests, 2U, &RequestHeartbeatRequest::term), 1)
        << id;
  }
}

TEST_F(ElectionTest, ManagerThatFailsWithTheLeaderAndTheStoreIsReplacedPromptly) {
  const VolumeId volume = CreateVolume();
  GetLeaderProcess().process.Pause();
  GetServer(1).process().Pause();
  GetServer(1).is_bmc_silent = true;
  metadata.SetFaults({.is_unavailable = true});
  world.RunFor(1s);
  metadata.SetFaults({});
  EXPECT_TRUE(world.RunUntil([&] { return GetServer(2).reports.contains(volume); }, 1200ms));
  EXPECT_EQ(CountEvents("node_failed"), 1);
}

TEST_F(ElectionTest, SecondStandbyDoesNotDeposeTheNewLeader) {
  world.RunFor(100ms);
  StartController();
  world.RunFor(1s);
  GetLeaderProcess().process.Pause();
  metadata.SetFaults({.is_unavailable = true});
  world.RunFor(1200ms);
  metadata.SetFaults({});
  world.RunFor(10s);
  EXPECT_EQ(GetLeader().store().term(), 2);
}

TEST_F(ElectionTest, LeadersThatStallAfterTheirElectionStopDeposingEachOther) {
  for (int count = 0; count < 8; ++count) {
    VirtualProcess& leader = GetLeaderProcess().process;
    leader.Pause();
    world.RunFor(3s);
    leader.Resume();
    world.RunFor(500ms);
  }
  EXPECT_EQ(GetLeader().store().term(), 3);
}

TEST_F(ElectionTest, StandbyThatReturnsFromAPartitionDoesNotDeposeTheLeader) {
  const size_t standby_index = controllers[0].get() == &GetLeaderProcess() ? 1 : 0;
  const std::string address = controllers[standby_index]->process.network().GetLocalAddress();
  world.fabric().Isolate(address);
  world.RunFor(8s);
  world.fabric().Reconnect(address);
  world.fabric().Partition(address, GetLeaderProcess().process.network().GetLocalAddress());
  world.RunFor(1min);
  EXPECT_EQ(GetLeader().store().term(), 1);
}

TEST_F(ElectionTest, LeaderKeepsItsTermThroughMetadataOutage) {
  metadata.SetFaults({.is_unavailable = true});
  world.RunFor(1min);
  EXPECT_TRUE(HasError(Await(GetLeader().CreateVolume({"share", kGiB})), ErrorCode::kUnavailable));
  metadata.SetFaults({});
  world.RunFor(10s);
  EXPECT_EQ(GetLeader().store().term(), 1);
  EXPECT_EQ(CountEvents("node_failed"), 0);
}

TEST_F(ElectionTest, PausedLeaderCannotCommitAfterItIsDeposed) {
  ControllerProcess& paused = GetLeaderProcess();
  const auto creation = GetLeader().CreateVolume({"share", kGiB});
  paused.process.Pause();
  world.RunFor(10s);
  paused.process.Resume();
  EXPECT_TRUE(HasError(Await(creation), ErrorCode::kNotLeader));
  EXPECT_EQ(PeekRecord<VolumeNameRecord>(metadata, "share").revision, 0);
  EXPECT_EQ(paused.controller.leader(), nullptr);
}

TEST_F(ElectionTest, CommitsWithUnknownOutcomesAreAppliedOnce) {
  std::erase_if(controllers, [](auto& process) { return process->controller.leader() == nullptr; });
  metadata.SetFaults({.unknown_outcome_probability = 0.5});
  // Each round has a transaction for one volume, and one for a batch of two.
  constexpr VolumeId kRoundSize = 3;
  for (VolumeId first_id = 1; first_id <= 20 * kRoundSize; first_id += kRoundSize) {
    std::map<VolumeId, Future<Result<VolumeId>>> creations;
    for (VolumeId id = first_id; id < first_id + kRoundSize; ++id) {
      creations.emplace(id, GetLeader().CreateVolume({fmt::format("v{}", id), kGiB}));
    }
    for (const auto& [id, creation] : creations) {
      EXPECT_EQ(Await(creation).value_or(0), id);
      EXPECT_EQ(GetEpoch(id).epoch, 1);
    }
  }
  EXPECT_TRUE(world.probes().hit_counts().contains("controller.unknown_commit_was_applied"));
}

TEST_F(ElectionTest, EventsHistoryAndPolicySurviveFailover) {
  const VolumeId volume = CreateVolume();
  ASSERT_TRUE(Await(GetLeader().SetPolicy("offload")));
  world.RunFor(10min);
  script.histories[volume] = "learned";
  world.RunFor(61min);
  script.histories.clear();
  ReplaceLeader();
  EXPECT_EQ(script.histories[volume], "learned");
  EXPECT_EQ(GetLeader().planner().policy_name(), "offload");
  EXPECT_EQ(CountEvents("volume_created"), 1);
  EXPECT_EQ(CountEvents("leader_elected"), 2);
}

}  // namespace
}  // namespace spindown
