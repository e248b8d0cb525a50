// Network partitions of a whole site on virtual time; see docs/evaluation/availability.md.

#include "simulator/cluster/site_fixture.h"

namespace spindown {
namespace {

class PartitionTest : public SiteTest {
 protected:
  static constexpr double kFailoverSeconds = 10;
  static constexpr double kSpinUpSeconds = 10;
  static constexpr double kBootSeconds = 60;

  void SetUp() override { StartSite(GetParam()); }

  // Returns the rack that is a member of the most streams.
  std::string FindLoggingRack() {
    std::map<std::string, uint32_t> counts;
    for (const auto& [id, node] : GetLeader().cluster().nodes()) {
      counts[node.record().rack] += node.SumOccupancy().stream_count;
    }
    return std::ranges::max_element(counts, {}, &decltype(counts)::value_type::second)->first;
  }
  void PartitionRack(const std::string& rack, std::string_view address) {
    for (const SimulatedServer& server : cluster_->servers()) {
      if (server.rack() == rack) world_.fabric().Partition(server.address(), address);
    }
  }
  std::vector<std::string> ListControlAddresses() {
    std::vector<std::string> addresses = {std::string(MemoryMetadataServer::kAddress)};
    for (uint32_t index = 0; index < kControllerCount; ++index) {
      addresses.push_back(cluster_->FindControllerProcess(index)->network().GetLocalAddress());
    }
    return addresses;
  }
  void ExpectLinksReportedUntilHealed() {
    EXPECT_FALSE(GetLeader().links().reports().empty());
    world_.fabric().HealPartitions();
    world_.RunFor(10s);
    EXPECT_TRUE(GetLeader().links().reports().empty());
  }
};

TEST_P(PartitionTest, ManagersLeaveARackThatGatewaysCannotReach) {
  const std::string rack = FindLoggingRack();
  for (SimulatedGateway& gateway : gateways_) {
    PartitionRack(rack, gateway.process.network().GetLocalAddress());
  }
  world_.RunFor(150s);
  EXPECT_LT(GetMaxReadSeconds(), kFailoverSeconds);
  EXPECT_LT(GetMaxWriteSeconds(), kFailoverSeconds);
  EXPECT_EQ(CountEvents("node_failed"), 0);
  for (const NodeId id : GetLeader().links().reports().at("gateway gateway1:1").unreachable_nodes) {
    EXPECT_EQ(cluster_->GetServer(id).rack(), rack);
  }
  ExpectLinksReportedUntilHealed();
}

TEST_P(PartitionTest, DutiesLeaveARackThatOtherRacksCannotReach) {
  const std::string rack = FindLoggingRack();
  for (const SimulatedServer& server : cluster_->servers()) {
    if (server.rack() != rack) PartitionRack(rack, server.address());
  }
  world_.RunFor(150s);
  EXPECT_LT(GetMaxReadSeconds(), kFailoverSeconds + kBootSeconds);
  EXPECT_LT(GetMaxWriteSeconds(), kFailoverSeconds + kSpinUpSeconds);
  for (const auto& [id, node] : GetLeader().cluster().nodes()) {
    EXPECT_EQ(node.observation.is_partitioned, node.is_running() && node.record().rack == rack)
        << id;
  }
  ResetMeasurements();
  world_.RunFor(3min);
  EXPECT_EQ(GetStalledVolumeShare(), 0);
  ExpectLinksReportedUntilHealed();
}

TEST_P(PartitionTest, ManagersLeaveARackThatCannotReachEtcd) {
  const std::string rack = FindLoggingRack();
  PartitionRack(rack, MemoryMetadataServer::kAddress);
  world_.RunFor(150s);
  EXPECT_LT(GetMaxReadSeconds(), kFailoverSeconds);
  EXPECT_LT(GetMaxWriteSeconds(), kFailoverSeconds);
  for (const auto& [id, volume] : GetLeader().observation().volumes) {
    EXPECT_NE(cluster_->GetServer(volume.manager).rack(), rack);
  }
  ExpectLinksReportedUntilHealed();
}

TEST_P(PartitionTest, PartitionOfTheControlHostsCausesNoFailover) {
  for (const std::string& address : ListControlAddresses()) {
    for (const SimulatedServer& server : cluster_->servers()) {
      world_.fabric().Partition(address, server.address());
    }
  }
  world_.RunFor(60s);
  // Real connections return one by one, within their connection timeout.
  for (const SimulatedServer& server : cluster_->servers()) {
    world_.fabric().Reconnect(server.address());
    world_.RunFor(Duration(2s) / GetParam().node_count);
  }
  world_.RunFor(60s);
  EXPECT_EQ(CountEvents("manager_failover"), 0);
  EXPECT_EQ(CountEvents("node_booting"), 0);
  EXPECT_LT(GetMaxReadSeconds(), 1);
  EXPECT_LT(GetMaxWriteSeconds(), 1);
}

TEST_P(PartitionTest, VolumesServeWhileARackIsCutOff) {
  cluster_->SetRackConnected(FindLoggingRack(), false);
  world_.RunFor(150s);
  EXPECT_LT(GetMaxReadSeconds(), 90);
  EXPECT_LT(GetMaxWriteSeconds(), kFailoverSeconds + kSpinUpSeconds);
  EXPECT_LE(GetStalledVolumeShare(), 2.0 / GetParam().rack_count);
}

using LastingPartitionTest = SiteTest;

TEST_P(LastingPartitionTest, HomesBehindABrokenLinkAreRebuiltBeforeWritesFail) {
  config_.policy.name = "always-on";
  config_.manager.max_map_entry_count = 2000;
  StartSite(GetParam(), {VolumeClass::kStandard}, 10s);
  const auto get_disks = [&] {
    return GetLeader().cluster().volumes().begin()->second.record().runs[0].disks;
  };
  const NodeId isolated_node = get_disks()[1].node;
  const std::string address = cluster_->GetServer(isolated_node).address();
  for (const SimulatedServer& server : cluster_->servers()) {
    if (server.address() != address) world_.fabric().Partition(server.address(), address);
  }
  for (uint64_t index = 0; index < 4000; ++index) {
    ASSERT_TRUE(Await(clients_.front().volume->Write(2 * index * kBlockSize, block_))) << index;
  }
  EXPECT_EQ(std::ranges::count(get_disks(), isolated_node, &DiskId::node), 0);
  EXPECT_EQ(CountEvents("node_failed"), 0);
}

TEST_P(LastingPartitionTest, FullBacklogMovesTheManagerToANodeThatReachesEveryHome) {
  config_.policy.name = "always-on";
  config_.manager.max_offloaded_size = 256 * kBlockSize;
  StartSite(GetParam(), {VolumeClass::kStandard}, 10s);
  const VolumeObservation& volume = GetLeader().observation().volumes.begin()->second;
  const auto disks = volume.record->runs[0].disks;
  const NodeId isolated_node = disks[disks[1].node == volume.manager ? 0 : 1].node;
  NodeId connected_node = GetParam().node_count;
  while (connected_node == isolated_node || connected_node == volume.manager) --connected_node;
  for (NodeId node = 1; node <= GetParam().node_count; ++node) {
    if (node == isolated_node || node == connected_node) continue;
    world_.fabric().Partition(cluster_->GetServer(node).address(),
                              cluster_->GetServer(isolated_node).address());
  }
  for (uint64_t index = 0; index < 4000; ++index) {
    const TimePoint start_time = world_.clock().GetTime();
    ASSERT_TRUE(Await(clients_.front().volume->Write(2 * index * kBlockSize, block_))) << index;
    ASSERT_LT(ToSeconds(world_.clock().GetTime() - start_time), 10) << index;
  }
  EXPECT_EQ(volume.manager, connected_node);
  EXPECT_LT(CountEvents("manager_failover") + CountEvents("manager_handover"),
            GetParam().node_count);
}

INSTANTIATE_TEST_SUITE_P(Small, LastingPartitionTest, testing::Values(SiteSize{6, 3, 1}));
INSTANTIATE_TEST_SUITE_P(Small, PartitionTest, testing::Values(SiteSize{12, 3, 48}));
// Each takes minutes. docs/evaluation/availability.md has the command and the results.
INSTANTIATE_TEST_SUITE_P(DISABLED_Large, PartitionTest, testing::Values(SiteSize{600, 20, 2400}));

}  // namespace
}  // namespace spindown
