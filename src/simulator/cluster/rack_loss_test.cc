// Rack failures of a whole cluster: the real policy, controller, nodes and gateway on virtual time.

#include <gtest/gtest.h>

#include "controller/volumes/volume_status.h"
#include "simulator/cluster/simulated_cluster.h"

namespace spindown {
namespace {

class RackLossTest : public testing::Test {
 protected:
  static constexpr uint64_t kBlockSize = 64 * kKiB;
  static constexpr uint64_t kVolumeSize = 16 * kMiB;  // It fills a server.

  auto Await(auto awaitable) { return world_.RunToCompletion(std::move(awaitable), 15min); }

  // AddServer gives out the last `later_node_count` labels.
  void StartCluster(const std::vector<std::string>& racks, size_t later_node_count = 0) {
    Config config;
    config.node.disk_count = 1;
    config.node.cache_size = 0;
    config.disk.log_capacity = 4 * kMiB;
    config.disk.extent_size = kMiB;
    config.disk.capacity = config.disk.log_capacity + kVolumeSize + (4 * kMiB);
    cluster_ = std::make_unique<SimulatedCluster>(
        world_, SimulatedClusterOptions{
                    .config = config,
                    .node_count = static_cast<uint32_t>(racks.size() - later_node_count),
                    .racks = racks});
    gateway_ = std::make_unique<SimulatedGateway>(*cluster_, "gateway:1");
    ASSERT_TRUE(Await(cluster_->CreateVolumes({{.name = "volume", .size = kVolumeSize}})));
    volume_ = Await(gateway_->client->Open("volume")).value();
    WriteBlock(0, 'a');
  }

  static Payload MakeBlock(char byte) { return Payload::FromBytes(std::string(kBlockSize, byte)); }
  void WriteBlock(uint64_t offset, char byte) {
    const auto written = Await(volume_->Write(offset, MakeBlock(byte)));
    ASSERT_TRUE(written) << written.error().message;
  }
  char ReadFirstByte(uint64_t offset) {
    return Await(volume_->Read({offset, kBlockSize})).value().ToString().front();
  }
  Leader& GetLeader() { return *cluster_->FindLeader(); }
  VolumeStatus GetStatus() {
    const LeaderView& view = GetLeader().view();
    return GetVolumeStatus(view, view.cluster.volumes().at(1));
  }
  [[nodiscard]] bool WaitUntilSeparated() {
    world_.RunFor(10s);
    return world_.RunUntil(
        [&] {
          const VolumeStatus status = GetStatus();
          return status.single_rack_home_bytes + status.single_rack_record_count == 0 &&
                 !status.is_migrating;
        },
        15min);
  }

  void DestroyRack(std::string_view rack, bool allows_single_copy = false) {
    for (SimulatedServer& server : cluster_->servers()) {
      if (server.rack() == rack) server.power().SetMainsPower(false);
    }
    world_.RunFor(10s);
    for (const SimulatedServer& server : cluster_->servers()) {
      if (server.rack() != rack) continue;
      ASSERT_TRUE(Await(GetLeader().DeclareDestroyed({server.id()}, allows_single_copy)));
    }
  }

  Task<> WriteInBackground(char byte) { EXPECT_TRUE(co_await volume_->Write(0, MakeBlock(byte))); }

  VirtualWorld world_;
  std::unique_ptr<SimulatedCluster> cluster_;
  std::unique_ptr<SimulatedGateway> gateway_;
  std::unique_ptr<VolumeConnection> volume_;
};

class AnyRackLossTest : public RackLossTest, public testing::WithParamInterface<const char*> {};

TEST_P(AnyRackLossTest, LoggedWriteSurvives) {
  StartCluster(MakeEqualRackLabels(12, 3).value());
  world_.RunFor(30min);
  WriteBlock(0, 'b');
  DestroyRack(GetParam());
  EXPECT_EQ(ReadFirstByte(0), 'b');
  EXPECT_TRUE(WaitUntilSeparated());
}

INSTANTIATE_TEST_SUITE_P(Racks, AnyRackLossTest, testing::Values("r1", "r2", "r3"));

TEST_F(RackLossTest, ManagerThatCannotReachTheOtherRackWaits) {
  StartCluster({"a", "a", "b", "b"});
  for (const NodeId first : {1, 2}) {
    for (const NodeId second : {3, 4}) {
      world_.fabric().Partition(cluster_->GetServer(first).address(),
                                cluster_->GetServer(second).address());
    }
  }
  TaskScope write;
  write.Spawn(WriteInBackground('b'));
  EXPECT_FALSE(world_.RunUntil([&] { return write.empty(); }, 2min));
  world_.fabric().HealPartitions();
  EXPECT_TRUE(world_.RunUntil([&] { return write.empty(); }, 1min));
}

TEST_F(RackLossTest, DataOfTheLastRunningRackIsReportedAndMovesWhenAnotherReturns) {
  StartCluster({"a", "a", "a", "b", "b", "b", "b"});
  world_.RunFor(30min);
  cluster_->SetRackConnected("b", false);
  WriteBlock(0, 'b');
  world_.RunFor(6s);
  EXPECT_GT(GetStatus().single_rack_record_count, 0);
  world_.RunFor(1h);
  EXPECT_EQ(GetStatus().redundancy, 1);
  world_.RunFor(cluster_->config().controller.rack_repair_delay);
  EXPECT_EQ(GetStatus().redundancy, 2);
  EXPECT_EQ(GetStatus().single_rack_home_bytes, kVolumeSize);
  WriteBlock(kBlockSize, 'c');

  cluster_->SetRackConnected("b", true);
  ASSERT_TRUE(WaitUntilSeparated());
  DestroyRack("a");
  EXPECT_EQ(ReadFirstByte(0), 'b');
  EXPECT_EQ(ReadFirstByte(kBlockSize), 'c');
}

TEST_F(RackLossTest, HomesAndLogRecordsOfASingleRackMoveWhenASecondRackJoins) {
  StartCluster({"a", "a", "a", "a", "b", "b"}, /*later_node_count=*/2);
  ASSERT_TRUE(Await(GetLeader().SetVolumeSleeping(1, true)));
  WriteBlock(0, 'b');
  EXPECT_EQ(GetStatus().single_rack_home_bytes, 0);
  cluster_->AddServer();
  cluster_->AddServer();
  ASSERT_TRUE(
      world_.RunUntil([&] { return GetStatus().single_rack_home_bytes == kVolumeSize; }, 1min));
  ASSERT_TRUE(WaitUntilSeparated());
  DestroyRack("a");
  EXPECT_EQ(ReadFirstByte(0), 'b');
}

TEST_F(RackLossTest, RunsWhoseRepairDoesNotFitPinNoLogs) {
  StartCluster({"a", "b", "c"});
  ASSERT_TRUE(Await(GetLeader().CreateVolume({.name = "filler", .size = kVolumeSize / 2})));
  ASSERT_TRUE(HasError(Await(GetLeader().DeclareDestroyed({1})), ErrorCode::kNoSpace));
  DestroyRack("a", /*allows_single_copy=*/true);
  for (uint64_t offset = 0; offset < kVolumeSize; offset += kBlockSize) WriteBlock(offset, 'b');
  world_.RunFor(15min);
  EXPECT_EQ(GetStatus().redundancy, 1);
  EXPECT_GT(GetStatus().unplaced_bytes, 0);

  cluster_->AddServer();
  ASSERT_TRUE(WaitUntilSeparated());
  EXPECT_EQ(GetStatus().unplaced_bytes, 0);
  for (uint64_t offset = 0; offset < kVolumeSize; offset += kBlockSize) {
    ASSERT_EQ(ReadFirstByte(offset), 'b');
  }
}

}  // namespace
}  // namespace spindown
