// Drains, removals and restarts on a whole cluster: the real policy, controller, nodes and gateway.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "simulator/cluster/simulated_cluster.h"

namespace spindown {
namespace {

using testing::HasSubstr;

class EvacuationTest : public testing::Test {
 protected:
  static constexpr uint64_t kVolumeSize = 32 * kMiB;

  auto Await(auto awaitable) { return world_.RunToCompletion(std::move(awaitable), 30min); }

  // One volume fills a server.
  void StartCluster(uint32_t node_count, VolumeClass volume_class = VolumeClass::kStandard) {
    Config config;
    config.node.disk_count = 1;
    config.node.cache_size = 0;
    config.disk.log_capacity = 64 * kMiB;
    config.disk.extent_size = kMiB;
    config.disk.capacity = config.disk.log_capacity + (kVolumeSize * 3 / 2);
    cluster_ = std::make_unique<SimulatedCluster>(
        world_, SimulatedClusterOptions{.config = config, .node_count = node_count});
    gateway_ = std::make_unique<SimulatedGateway>(*cluster_, "gateway:1");
    ASSERT_TRUE(Await(cluster_->CreateVolumes({{"share", kVolumeSize, volume_class}})));
    volume_ = Await(gateway_->client->Open("share")).value();
    ASSERT_TRUE(Await(volume_->Write(0, Payload::FromBytes(block_))));
    GetLeader().SetReclaimAll(true);
    world_.RunFor(2min);
    GetLeader().SetReclaimAll(false);
  }

  Leader& GetLeader() { return *Await(cluster_->WaitForLeader()); }
  std::vector<NodeId> GetHomeNodes() {
    const RunPlacement& run = GetLeader().observation().volumes.at(1).record->runs.front();
    return {run.disks[0].node, run.disks[1].node};
  }
  bool IsRemoved(NodeId node) { return GetLeader().observation().nodes.at(node).record.is_removed; }
  Result<> StartRemoval(NodeId node) {
    return Await(GetLeader().StartEvacuation({.unit = {node}, .should_remove = true}));
  }
  void DestroyServer(NodeId node) {
    cluster_->GetServer(node).power().SetMainsPower(false);
    cluster_->GetServer(node).storage().EraseAllFiles();
  }
  void ExpectRemovalsKeepTheData(const std::vector<NodeId>& nodes) {
    world_.RunFor(15min);
    for (const NodeId node : nodes) {
      ASSERT_TRUE(IsRemoved(node));
      DestroyServer(node);
    }
    const Result<Payload> data = Await(volume_->Read({0, block_.size()}));
    ASSERT_TRUE(data);
    EXPECT_EQ(data->ToString(), block_);
  }

  const std::string block_ = std::string(4 * kKiB, 'a');
  VirtualWorld world_;
  std::unique_ptr<SimulatedCluster> cluster_;
  std::unique_ptr<SimulatedGateway> gateway_;
  std::unique_ptr<VolumeConnection> volume_;
};

TEST_F(EvacuationTest, ConcurrentRemovalsOfAllHomesOfAnIdleArchiveLoseNothing) {
  StartCluster(8, VolumeClass::kArchive);
  world_.RunFor(1h);
  const std::vector<NodeId> nodes = GetHomeNodes();
  for (const NodeId node : nodes) GetLeader().ApplyNodeAction(node, NodeAction::kRemove);
  ExpectRemovalsKeepTheData(nodes);
}

TEST_F(EvacuationTest, RemovalsSurviveAPauseAnEmergencyAndANewLeader) {
  StartCluster(6);
  const std::vector<NodeId> nodes = GetHomeNodes();
  for (const NodeId node : nodes) ASSERT_TRUE(StartRemoval(node));
  for (const NodeId node : nodes) cluster_->GetServer(node).GetProcess().Pause();
  world_.RunFor(10s);
  for (const NodeId node : nodes) {
    EXPECT_FALSE(IsRemoved(node));
    cluster_->GetServer(node).GetProcess().Resume();
  }
  ASSERT_TRUE(Await(GetLeader().StartEmergency(30s)));
  cluster_->SetMainsPower(false);
  cluster_->SetMainsPower(true);
  ExpectRemovalsKeepTheData(nodes);
}

TEST_F(EvacuationTest, RemovalsSurviveAShed) {
  StartCluster(6);
  const std::vector<NodeId> nodes = GetHomeNodes();
  for (const NodeId node : nodes) ASSERT_TRUE(StartRemoval(node));
  ASSERT_TRUE(Await(GetLeader().SetCap({.shed_percent = 30})));
  world_.RunFor(20min);
  ASSERT_TRUE(Await(GetLeader().RestorePower()));
  ExpectRemovalsKeepTheData(nodes);
}

TEST_F(EvacuationTest, PreparedRestartIsCancelledIfWritesNeedItsNode) {
  StartCluster(3);
  ASSERT_TRUE(Await(GetLeader().ApplyNodeAction(3, NodeAction::kPrepareRestart)));
  DestroyServer(2);
  EXPECT_TRUE(Await(volume_->Write(0, Payload::FromBytes(block_))));
}

TEST_F(EvacuationTest, RestartIsRefusedIfAnotherNodeHasNoWorkingLogDisk) {
  StartCluster(3);
  const std::vector<NodeId> homes = GetHomeNodes();
  for (SimulatedServer& server : cluster_->servers()) {
    if (std::ranges::count(homes, server.id()) == 0) server.SetDiskFault(0, {.is_failed = true});
  }
  world_.RunFor(1min);
  EXPECT_TRUE(HasError(Await(GetLeader().ApplyNodeAction(homes[0], NodeAction::kPrepareRestart)),
                       ErrorCode::kNoSpace));
  EXPECT_TRUE(Await(volume_->Write(0, Payload::FromBytes(block_))));
}

TEST_F(EvacuationTest, UndrainDoesNotReturnAnEndedBootToService) {
  StartCluster(3);
  ASSERT_TRUE(Await(GetLeader().StartEvacuation({.unit = {3}})));
  world_.RunFor(1min);
  ASSERT_TRUE(Await(GetLeader().GetEvacuationProgress({.unit = {3}}))->is_complete);
  DestroyServer(3);
  ASSERT_TRUE(Await(GetLeader().CancelEvacuation({3})));
  EXPECT_EQ(GetLeader().observation().nodes.at(3).power_state, NodePowerState::kFailed);
}

TEST_F(EvacuationTest, DrainThatCannotFitIsRefusedWithItsCause) {
  StartCluster(4);
  for (int count = 0;
       Await(GetLeader().CreateVolume({fmt::format("filler{}", count), 4 * kMiB}));) {
    ++count;
  }
  const Result<> started = Await(GetLeader().StartEvacuation({.unit = {1}}));
  ASSERT_TRUE(HasError(started, ErrorCode::kNoSpace));
  EXPECT_THAT(started.error().message, HasSubstr("free for a home of volume"));
  EXPECT_FALSE(GetLeader().observation().nodes.at(1).record.is_evacuating);
}

TEST_F(EvacuationTest, OnlyADeclarationGivesUpTheLastCopyAndNamesItsVolume) {
  StartCluster(6);
  const std::vector<NodeId> nodes = GetHomeNodes();
  for (const NodeId node : nodes) DestroyServer(node);
  world_.RunFor(10s);
  const Result<> refused = StartRemoval(nodes[0]);
  ASSERT_TRUE(HasError(refused, ErrorCode::kConflict));
  EXPECT_THAT(refused.error().message, HasSubstr("volumes: share"));

  const VolumeLoss first = Await(GetLeader().DeclareDestroyed({nodes[0]})).value().at(0);
  EXPECT_EQ(first.remaining_copy_count, 1);
  EXPECT_EQ(first.working_copy_count, 0);
  const VolumeLoss second = Await(GetLeader().DeclareDestroyed({nodes[1]})).value().at(0);
  EXPECT_EQ(second.volume_name, "share");
  EXPECT_EQ(second.remaining_copy_count, 0);
}

TEST_F(EvacuationTest, WorkingNodeWithTheLastCopyCannotBeDeclaredDestroyed) {
  StartCluster(6);
  const std::vector<NodeId> nodes = GetHomeNodes();
  DestroyServer(nodes[0]);
  world_.RunFor(5s);
  EXPECT_TRUE(HasError(Await(GetLeader().DeclareDestroyed({nodes[1]})), ErrorCode::kConflict));
}

TEST_F(EvacuationTest, NodeThatIsOnlyOffKeepsTheLastCopy) {
  StartCluster(8);
  world_.RunFor(1h);
  const std::vector<NodeId> nodes = GetHomeNodes();
  ASSERT_TRUE(Await(GetLeader().SetCap({.cap = {.max_machine_count = 2}})));
  ASSERT_FALSE(cluster_->GetServer(nodes[1]).IsPowered());
  ASSERT_TRUE(Await(GetLeader().DeclareDestroyed({nodes[0]})));
  EXPECT_TRUE(HasError(Await(GetLeader().DeclareDestroyed({nodes[1]})), ErrorCode::kConflict));
}

TEST_F(EvacuationTest, ShutdownOfARemovedServerOutlastsASilentBmcAndItsLeader) {
  StartCluster(4);
  SimulatedServer& server = cluster_->GetServer(4);
  server.SetBmcResponsive(false);
  ASSERT_TRUE(Await(GetLeader().ApplyNodeAction(server.id(), NodeAction::kRemove)));
  world_.RunFor(20s);
  ASSERT_TRUE(server.IsPowered());
  cluster_->KillController(0);
  cluster_->StartController(0);
  EXPECT_EQ(GetLeader().cluster().CountPoweredNodes(), 4);
  server.SetBmcResponsive(true);
  world_.RunFor(1min);
  EXPECT_FALSE(server.IsPowered());
  EXPECT_EQ(GetLeader().cluster().CountPoweredNodes(), 3);
}

TEST_F(EvacuationTest, GracefulRestartMovesTheLogsAndBootsAnotherHomeFirst) {
  StartCluster(8);
  world_.RunFor(1h);
  ASSERT_TRUE(Await(volume_->Write(0, Payload::FromBytes(block_))));
  const std::vector<NodeId> homes = GetHomeNodes();
  uint32_t moved_stream_count = 0;
  for (SimulatedServer& server : cluster_->servers()) {
    const NodeEntry& node = GetLeader().cluster().nodes().at(server.id());
    moved_stream_count += node.SumOccupancy().stream_count;
    ASSERT_TRUE(Await(GetLeader().ApplyNodeAction(server.id(), NodeAction::kPrepareRestart)));
    EXPECT_EQ(node.SumOccupancy().stream_count, 0);
    EXPECT_TRUE(std::ranges::any_of(homes, [&](NodeId home) {
      return home != server.id() && cluster_->GetServer(home).is_running();
    }));
    ASSERT_TRUE(Await(GetLeader().ApplyNodeAction(server.id(), NodeAction::kRestartGracefully)));
  }
  EXPECT_GT(moved_stream_count, 0);
}

}  // namespace
}  // namespace spindown
