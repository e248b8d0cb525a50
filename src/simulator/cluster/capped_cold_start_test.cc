// Cold starts that wait for more nodes than a hard cap allows at once.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "metadata/journal/metadata_restore.h"
#include "node/journaled_node.h"
#include "simulator/cluster/simulated_cluster.h"

namespace spindown {
namespace {

enum class StopKind : uint8_t { kPowerCut, kEmergency };

class CappedColdStartTest : public testing::Test {
 protected:
  static constexpr uint32_t kNodeCount = 9;

  auto Await(auto awaitable) { return world_.RunToCompletion(std::move(awaitable), 30min); }

  // Writes to the first `written_count` volumes, so that they have log streams.
  void StartCluster(const std::string& policy, VolumeClass volume_class, size_t volume_count,
                    size_t written_count) {
    SimulatedClusterOptions options{.node_count = kNodeCount};
    options.config.policy.name = policy;
    options.config.node.disk_count = 1;
    cluster_.emplace(world_, options);
    std::vector<VolumeSpecification> volumes;
    while (volumes.size() < volume_count) {
      volumes.push_back(
          {.name = fmt::format("v{}", volumes.size()), .size = kGiB, .volume_class = volume_class});
    }
    ASSERT_TRUE(Await(cluster_->CreateVolumes(volumes)));
    world_.RunFor(30s);
    SimulatedGateway gateway(*cluster_, "gateway:1");
    for (size_t index = 0; index < written_count; ++index) {
      const auto volume = Await(gateway.client->Open(volumes[index].name)).value();
      ASSERT_TRUE(Await(volume->Write(0, Payload::FromBytes(sector_))));
    }
  }
  void StopCluster(StopKind kind) {
    if (kind == StopKind::kEmergency) {
      ASSERT_TRUE(Await(cluster_->FindLeader()->StartEmergency(1min)));
    }
    cluster_->SetMainsPower(false);
  }
  void RestoreMetadata() {
    std::vector<SnapshotFrame> journals;
    for (SimulatedServer& server : cluster_->servers()) {
      journals.push_back(Await(ReadNodeJournal(server.storage())).value());
    }
    cluster_->metadata().ReplaceContents({});
    world_.fabric().SetPowered(MemoryMetadataServer::kAddress, true);
    VirtualProcess client(world_, "client:1");
    MemoryMetadataStore store(cluster_->metadata(), client);
    const MetadataSnapshot snapshot = MergeForRestore(journals, {}).value().snapshot;
    ASSERT_TRUE(Await(WriteRestoredMetadata(store, snapshot)));
  }
  // The first `started_count` servers boot by themselves, and the others only by a command.
  void RestorePower(uint32_t machine_count, uint32_t started_count) {
    machine_count_ = machine_count;
    const CapRecord record{.cap = {.max_machine_count = machine_count}};
    ASSERT_TRUE(cluster_->metadata().Commit({.puts = {MakePut("", record)}}));
    cluster_->SetMainsPower(true);
    for (SimulatedServer& server : cluster_->servers()) {
      if (server.id() > started_count) server.power().Reset(ResetType::kForceOff);
    }
  }
  // Waits until a volume can be created. Meanwhile checks the cap, and that no node with a log
  // stream is powered off.
  bool WaitForConfirmation() {
    const ClusterState& state = Await(cluster_->WaitForLeader())->cluster();
    const size_t volume_count = state.volumes().size();
    for (Duration elapsed{}; elapsed < 20min; elapsed += 500ms) {
      world_.RunFor(500ms);
      uint32_t powered_count = 0;
      for (const auto& [id, node] : state.nodes()) {
        const bool is_powered =
            cluster_->GetServer(id).power().power_state() != BmcPowerState::kOff;
        powered_count += is_powered ? 1 : 0;
        if (node.lifecycle.heartbeat_boot_id() == 0) continue;
        EXPECT_TRUE(is_powered || node.SumOccupancy().stream_count == 0) << FormatNodeName(id);
      }
      EXPECT_LE(powered_count, machine_count_);
      if (HasFailure()) return false;
      if (state.volumes().size() > volume_count) return true;
      if (elapsed % 10s == 0s) cluster_->FindLeader()->CreateVolume({.name = "new", .size = kGiB});
    }
    return false;
  }
  void ExpectWrittenData() {
    SimulatedGateway gateway(*cluster_, "gateway:2");
    const auto volume = Await(gateway.client->Open("v0")).value();
    EXPECT_EQ(Await(volume->Read({0, kSectorSize})).value().ToString(), sector_);
    EXPECT_TRUE(Await(volume->Write(0, Payload::FromBytes(sector_))));
  }

  const std::string sector_ = std::string(kSectorSize, 'a');
  VirtualWorld world_;
  std::optional<SimulatedCluster> cluster_;
  uint32_t machine_count_ = 0;
};

// The parameters are the policy, the class of the volumes, the stop, whether a restore follows it,
// the cap, and whether as many servers boot by themselves.
class WitnessExchangeTest
    : public CappedColdStartTest,
      public testing::WithParamInterface<
          std::tuple<std::string, VolumeClass, StopKind, bool, uint32_t, bool>> {};

TEST_P(WitnessExchangeTest, VolumeServesWithinTheCap) {
  const auto [policy, volume_class, stop_kind, should_restore, machine_count, has_self_boots] =
      GetParam();
  StartCluster(policy, volume_class, 24, 1);
  StopCluster(stop_kind);
  if (should_restore) RestoreMetadata();
  RestorePower(machine_count, has_self_boots ? machine_count : 0);
  ASSERT_TRUE(WaitForConfirmation());
  ExpectWrittenData();
}

INSTANTIATE_TEST_SUITE_P(
    AllStarts, WitnessExchangeTest,
    testing::Combine(testing::Values("always-on", "adaptive"),
                     testing::Values(VolumeClass::kStandard, VolumeClass::kLatency),
                     testing::Values(StopKind::kPowerCut, StopKind::kEmergency), testing::Bool(),
                     testing::Values(5U, 6U), testing::Bool()));

TEST_F(CappedColdStartTest, RestoreWithoutVolumesBootsEveryNode) {
  StartCluster("always-on", VolumeClass::kStandard, 0, 0);
  StopCluster(StopKind::kEmergency);
  RestoreMetadata();
  RestorePower(2, 0);
  EXPECT_TRUE(WaitForConfirmation());
}

// An expected failure; see `cap-deadlocks-cold-start` in the known issues. Four nodes have streams.
TEST_F(CappedColdStartTest, RestoreServesUnderACapBelowTheLoggerCount) {
  StartCluster("always-on", VolumeClass::kStandard, 24, 1);
  StopCluster(StopKind::kPowerCut);
  RestoreMetadata();
  RestorePower(3, 0);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(WaitForConfirmation()), "WaitForConfirmation");
}

}  // namespace
}  // namespace spindown
