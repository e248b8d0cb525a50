#pragma once

#include <gtest/gtest.h>

#include "simulator/cluster/simulated_cluster.h"

namespace spindown {

// The real controller, four nodes and a gateway on virtual time.
class SnapshotTest : public testing::Test {
 protected:
  static constexpr VolumeId kVolume = 1;
  static constexpr uint64_t kUnitSize = kMaxSnapshotUnitSize;

  template <typename Awaitable>
  auto Await(Awaitable awaitable) {
    return world_.RunToCompletion(std::move(awaitable), 2h);
  }
  void StartCluster(const Config& config, const std::vector<VolumeSpecification>& volumes) {
    cluster_.emplace(world_, SimulatedClusterOptions{.config = config, .node_count = 4});
    gateway_.emplace(*cluster_, "gateway:1");
    ASSERT_TRUE(Await(cluster_->CreateVolumes(volumes)));
  }
  static Config MakeSmallConfig(uint64_t home_capacity) {
    Config config{.node = {.disk_count = 1}};
    config.disk.log_capacity = 16 * kMiB;
    config.disk.extent_size = kUnitSize;
    config.disk.capacity = config.disk.log_capacity + home_capacity;
    return config;
  }

  Task<> Sleep(Duration duration) { co_await world_.clock().SleepFor(duration); }
  Leader& GetLeader() { return *Await(cluster_->WaitForLeader()); }
  const VolumeObservation& GetVolume() {
    EXPECT_TRUE(Await(GetLeader().RefreshReports()));
    return GetLeader().observation().volumes.at(kVolume);
  }
  std::unique_ptr<VolumeConnection> Open(const std::string& name) {
    return Await(gateway_->client->Open(name)).value();
  }
  Result<> CreateSnapshot(const std::string& name) {
    return Await(GetLeader().CreateSnapshots({SnapshotName::Parse(name).value()}));
  }
  Result<> Fill(const std::string& name, ByteRange range, char value) {
    return Await(
        Open(name)->Write(range.offset, Payload::FromBytes(std::string(range.length, value))));
  }
  bool IsFilled(const std::string& name, ByteRange range, char value) {
    return Await(Open(name)->Read(range)).value().ToString() == std::string(range.length, value);
  }
  void CutPower() {
    cluster_->SetMainsPower(false);
    cluster_->SetMainsPower(true);
    Await(cluster_->WaitForLeader());
  }

  VirtualWorld world_;
  std::optional<SimulatedCluster> cluster_;
  std::optional<SimulatedGateway> gateway_;
};

}  // namespace spindown
