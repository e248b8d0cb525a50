// Caps on a whole cluster: the real policy, controller, nodes and gateway on virtual time.

#include <gtest/gtest.h>

#include <algorithm>

#include "simulator/cluster/simulated_cluster.h"

namespace spindown {
namespace {

class ClusterCapTest : public testing::Test {
 protected:
  static constexpr uint64_t kBlockSize = 64 * kKiB;
  static constexpr uint64_t kVolumeSize = 800 * kMiB;  // One volume fills a server.
  static constexpr ByteRange kLastSector{kVolumeSize - kSectorSize, kSectorSize};

  ClusterCapTest() {
    config_.node.disk_count = 1;
    config_.node.cache_size = 0;
    config_.disk.log_capacity = 64 * kMiB;
    config_.disk.extent_size = 16 * kMiB;
  }

  auto Await(auto awaitable, Duration timeout = 15min) {
    return world_.RunToCompletion(std::move(awaitable), timeout);
  }
  void StartCluster(uint32_t node_count, const std::vector<VolumeClass>& classes) {
    config_.disk.capacity =
        config_.disk.log_capacity + DiskLayout::kReservedSize + kVolumeSize + (kVolumeSize / 16);
    cluster_ = std::make_unique<SimulatedCluster>(
        world_, SimulatedClusterOptions{.config = config_, .node_count = node_count});
    gateway_ = std::make_unique<SimulatedGateway>(*cluster_, "gateway:1");
    for (const VolumeClass volume_class : classes) {
      const std::string name = fmt::format("volume{}", volumes_.size() + 1);
      ASSERT_TRUE(Await(cluster_->CreateVolumes({{.name = name,
                                                  .size = kVolumeSize,
                                                  .volume_class = volume_class,
                                                  .is_preallocated = true}})));
      volumes_.push_back(Await(gateway_->client->Open(name)).value());
      ASSERT_TRUE(Await(volumes_.back()->Write(0, block_)));
    }
  }

  Leader& GetLeader() { return *cluster_->FindLeader(); }
  CapOutcome SetCap(uint32_t machine_count) {
    return Await(GetLeader().SetCap({.cap = {.max_machine_count = machine_count}})).value();
  }
  SimulatedServer& GetHomeServer(VolumeId volume, size_t gear) {
    return cluster_->GetServer(
        GetLeader().observation().volumes.at(volume).record->runs.front().disks[gear].node);
  }
  std::vector<NodeId> ListPoweredNodes() {
    std::vector<NodeId> nodes;
    for (SimulatedServer& server : cluster_->servers()) {
      if (server.power().power_state() != BmcPowerState::kOff) nodes.push_back(server.id());
    }
    return nodes;
  }
  bool ExceedsMachineCount(size_t count, Duration duration) {
    return world_.RunUntil([&] { return ListPoweredNodes().size() > count; }, duration);
  }

  Task<> ReadPeriodically(VolumeConnection& volume, Duration interval) {
    while (true) {
      if (!co_await volume.ReadWithin(kLastSector, config_.manager.request_timeout)) ++error_count_;
      co_await world_.clock().SleepFor(interval);
    }
  }
  Task<> ReadWithoutTimeout(VolumeConnection& volume) {
    if (!co_await volume.Read(kLastSector)) ++error_count_;
  }
  Task<> WritePeriodically(VolumeConnection& volume, Duration interval) {
    for (uint64_t offset = 0;; offset = (offset + kBlockSize) % (kVolumeSize - kBlockSize)) {
      if (!co_await volume.Write(offset, block_)) ++error_count_;
      co_await world_.clock().SleepFor(interval);
    }
  }

  const Payload block_ = Payload::FromBytes(std::string(kBlockSize, 'a'));
  Config config_;
  VirtualWorld world_;
  std::unique_ptr<SimulatedCluster> cluster_;
  std::unique_ptr<SimulatedGateway> gateway_;
  std::vector<std::unique_ptr<VolumeConnection>> volumes_;
  uint32_t error_count_ = 0;
  TaskScope clients_;
};

using enum VolumeClass;

TEST_F(ClusterCapTest, ArchiveReadTakesTheSlotOfABusyServerBeforeItTimesOut) {
  StartCluster(10, {kStandard, kStandard, kStandard, kArchive});
  for (size_t index = 0; index < 3; ++index) clients_.Spawn(ReadPeriodically(*volumes_[index], 5s));
  world_.RunFor(30min);
  ASSERT_EQ(SetCap(3).obstacle, "");
  clients_.Spawn(ReadPeriodically(*volumes_[3], 1h));
  EXPECT_FALSE(ExceedsMachineCount(3, 25min));
  EXPECT_EQ(error_count_, 0);
}

TEST_F(ClusterCapTest, ServicedServerIsVerifiedUnderAFullCap) {
  config_.manager.lazy_reclaim_age = 10s;
  StartCluster(10, {kStandard, kStandard, kStandard});
  for (const auto& volume : volumes_) clients_.Spawn(ReadPeriodically(*volume, 5s));
  world_.RunFor(30min);
  ASSERT_EQ(SetCap(3).obstacle, "");
  const size_t gear = std::ranges::count(ListPoweredNodes(), GetHomeServer(1, 0).id());
  for (const NodeAction action : {NodeAction::kStartMaintenance, NodeAction::kEndMaintenance}) {
    ASSERT_TRUE(Await(GetLeader().ApplyNodeAction(GetHomeServer(1, gear).id(), action)));
  }
  world_.RunFor(20s);
  const CopyOnWrite<VolumeReport>& report = GetLeader().observation().volumes.at(1).report;
  ASSERT_EQ(report->intact_home_count, 1);
  EXPECT_FALSE(ExceedsMachineCount(3, 30min));
  EXPECT_EQ(report->intact_home_count, 2);
}

TEST_F(ClusterCapTest, OneArchiveReadDoesNotStallThousandsOfReads) {
  StartCluster(10, {kStandard, kStandard, kStandard, kArchive});
  world_.RunFor(30min);
  for (size_t index = 0; index < 3; ++index) {
    clients_.Spawn(ReadPeriodically(*volumes_[index], 10ms));
  }
  world_.RunFor(5min);
  ASSERT_EQ(SetCap(3).obstacle, "");
  const std::vector<NodeId> nodes = ListPoweredNodes();
  TaskScope archive_read;
  archive_read.Spawn(ReadWithoutTimeout(*volumes_[3]));
  EXPECT_FALSE(world_.RunUntil([&] { return ListPoweredNodes() != nodes; }, 12min));
  EXPECT_FALSE(archive_read.empty());
  ASSERT_TRUE(Await(GetLeader().RestorePower()));
  EXPECT_TRUE(world_.RunUntil([&] { return archive_read.empty(); }, 2min));
  EXPECT_EQ(error_count_, 0);
}

TEST_F(ClusterCapTest, CapWithoutAFreeSlotOutlastsTheLogs) {
  StartCluster(6, {kStandard, kStandard, kStandard});
  for (const auto& volume : volumes_) clients_.Spawn(ReadPeriodically(*volume, 2s));
  world_.RunFor(5min);
  ASSERT_EQ(SetCap(3).obstacle, "");
  for (const auto& volume : volumes_) clients_.Spawn(WritePeriodically(*volume, 2s));
  EXPECT_FALSE(ExceedsMachineCount(3, 1h));
  EXPECT_EQ(error_count_, 0);
}

TEST_F(ClusterCapTest, HomeThatBootsForItsTurnDisplacesNoLogger) {
  config_.disk.log_capacity = 2 * kMiB;
  config_.node.disk_count = 2;
  StartCluster(6, {kStandard});
  world_.RunFor(30min);
  ASSERT_EQ(SetCap(4).obstacle, "");
  clients_.Spawn(WritePeriodically(*volumes_[0], 8s));
  const auto is_logger_draining = [&] {
    return std::ranges::any_of(GetLeader().observation().nodes, [](const auto& entry) {
      return entry.second.power_state == NodePowerState::kDraining &&
             entry.second.disks.front().live_log_bytes > 0;
    });
  };
  EXPECT_FALSE(world_.RunUntil(is_logger_draining, 1h));
  EXPECT_EQ(error_count_, 0);
}

TEST_F(ClusterCapTest, BothServersOfACapRestartAfterFailingTogether) {
  StartCluster(6, {kStandard});
  for (const Duration delay : {1s, 20s, 70s, 100s}) {
    ASSERT_EQ(SetCap(2).obstacle, "");
    const std::vector<NodeId> nodes = ListPoweredNodes();
    for (const NodeId node : nodes) cluster_->GetServer(node).power().SetMainsPower(false);
    EXPECT_FALSE(ExceedsMachineCount(2, delay));
    for (const NodeId node : nodes) {
      cluster_->GetServer(node).power().SetMainsPower(true);
      cluster_->GetServer(node).power().Reset(ResetType::kForceOff);
      ASSERT_TRUE(Await(GetLeader().ApplyNodeAction(node, NodeAction::kRestart)));
    }
    ASSERT_TRUE(Await(volumes_[0]->Write(0, block_), 2min));
  }
}

TEST_F(ClusterCapTest, ShedDuringARepairDrainsIntoSmallLogs) {
  config_.disk.log_capacity = 8 * kMiB;
  StartCluster(4, {kStandard});
  clients_.Spawn(ReadPeriodically(*volumes_[0], 1s));
  clients_.Spawn(WritePeriodically(*volumes_[0], 50ms));
  for (int round = 0; round < 12; ++round) {
    SimulatedServer& home = GetHomeServer(1, round % 2);
    home.KillProcess();
    home.storage().EraseAllFiles();
    world_.RunFor(round * 1s);
    home.RestartProcess();
    world_.RunFor(2s);
    const CapOutcome outcome = SetCap(2);
    EXPECT_EQ(outcome.obstacle, "") << round;
    EXPECT_LE(ToSeconds(outcome.elapsed), 30) << round;
    ASSERT_TRUE(Await(GetLeader().RestorePower()));
    world_.RunFor(4min);
  }
}

TEST_F(ClusterCapTest, LastGoodHomeOfARecoveringVolumeStaysPowered) {
  config_.policy.shed_reserve_percent = 0;
  StartCluster(8, {kStandard});
  world_.RunFor(1min);
  ASSERT_TRUE(Await(GetLeader().SetVolumeSleeping(1, false)));
  world_.RunFor(30min);
  for (const NodeId node : ListPoweredNodes()) cluster_->GetServer(node).KillProcess();
  GetHomeServer(1, 0).storage().EraseAllFiles();
  GetHomeServer(1, 0).RestartProcess();
  SimulatedServer& good_home = GetHomeServer(1, 1);
  ASSERT_TRUE(Await(GetLeader().ApplyNodeAction(good_home.id(), NodeAction::kRestart)));
  // Only the first run has data, so one copy completes the repair.
  const auto is_rebuilt = [&] {
    return world_.probes().hit_counts().contains("manager.home_copied");
  };
  ASSERT_FALSE(is_rebuilt());
  ASSERT_TRUE(world_.RunUntil([&] { return !good_home.IsPowered() || is_rebuilt(); }, 5min));
  EXPECT_TRUE(is_rebuilt());
  EXPECT_TRUE(good_home.IsPowered());
  EXPECT_TRUE(Await(volumes_[0]->Read({0, kBlockSize}))->ToString() == block_.ToString());
}

}  // namespace
}  // namespace spindown
