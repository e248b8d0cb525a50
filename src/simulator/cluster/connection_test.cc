// Fences and the list of connections, with the real controller, nodes and gateways on virtual time.

#include <gtest/gtest.h>

#include "metadata/export_name.h"
#include "simulator/cluster/simulated_cluster.h"

namespace spindown {
namespace {

constexpr VolumeId kVolume = 1;
constexpr ByteRange kFirstSector{0, kSectorSize};

class ClusterConnectionTest : public testing::Test {
 protected:
  explicit ClusterConnectionTest(const ManagerConfig& manager = {})
      : cluster_(world_,
                 {.config = {.node = {.disk_count = 1}, .manager = manager}, .node_count = 4}) {
    CreateVolume();
  }

  template <typename Awaitable>
  auto Await(Awaitable awaitable) {
    return world_.RunToCompletion(std::move(awaitable), 15min);
  }
  void CreateVolume() {
    EXPECT_TRUE(Await(cluster_.CreateVolumes({{.name = "share", .size = kGiB}})));
  }
  Leader& GetLeader() { return *cluster_.FindLeader(); }
  std::string GetExportName() {
    return ExportName{"share", GetLeader().observation().volumes.at(kVolume).record->fence_token}
        .Format();
  }
  void Connect() { connection_ = Await(gateway_->client->Open(GetExportName())).value(); }
  void KillGateway() {
    connection_.reset();
    gateway_.reset();
  }
  Result<> DeleteVolume() { return Await(GetLeader().DeleteVolume(kVolume)); }
  std::string GetUniqueExportName(VolumeId volume) {
    return MakeUniqueExportName(GetLeader().observation().volumes.at(volume).record).Format();
  }
  bool IsNameFencedByDeletion(bool is_forced) {
    EXPECT_TRUE(Await(GetLeader().DeleteVolume(kVolume, is_forced)));
    CreateVolume();
    const auto opened = Await(gateway_->client->Open("share"));
    EXPECT_TRUE(opened || HasError(opened, ErrorCode::kDetached));
    return !opened;
  }

  VirtualWorld world_;
  SimulatedCluster cluster_;
  std::optional<SimulatedGateway> gateway_{std::in_place, cluster_, "gateway:1"};
  std::unique_ptr<VolumeConnection> connection_;
};

TEST_F(ClusterConnectionTest, FenceRejectsEarlierClientsAlsoAfterAPowerCut) {
  Connect();
  ASSERT_TRUE(Await(connection_->WriteZeros(kFirstSector)));
  world_.fabric().Isolate("gateway:1");
  const auto delayed_write = connection_->WriteZeros(kFirstSector);
  ASSERT_TRUE(Await(GetLeader().FenceVolume(kVolume)));
  world_.fabric().Reconnect("gateway:1");
  EXPECT_TRUE(HasError(Await(delayed_write), ErrorCode::kDetached));

  cluster_.SetMainsPower(false);
  cluster_.SetMainsPower(true);
  EXPECT_TRUE(HasError(Await(connection_->Read(kFirstSector)), ErrorCode::kDetached));
  EXPECT_TRUE(HasError(Await(gateway_->client->Open("share")), ErrorCode::kDetached));
  Connect();
  EXPECT_TRUE(Await(connection_->WriteZeros(kFirstSector)));
}

TEST_F(ClusterConnectionTest, OnlyTheLastOfTwoConcurrentFencesSucceeds) {
  const auto first = GetLeader().FenceVolume(kVolume);
  EXPECT_TRUE(Await(GetLeader().FenceVolume(kVolume)));
  EXPECT_TRUE(HasError(Await(first), ErrorCode::kConflict));
}

TEST_F(ClusterConnectionTest, IdleConnectionPreventsDeletionUntilItCloses) {
  Connect();
  EXPECT_TRUE(HasError(DeleteVolume(), ErrorCode::kConflict));
  connection_.reset();
  EXPECT_TRUE(DeleteVolume());
}

TEST_F(ClusterConnectionTest, ForcedDeletionLeavesNoConnectionList) {
  Connect();
  EXPECT_TRUE(Await(GetLeader().DeleteVolume(kVolume, /*is_forced=*/true)));
  connection_.reset();
  world_.RunFor(1min);
  EXPECT_EQ(cluster_.metadata().Get(MakeKey<ConnectionListRecord>(kVolume)).revision, 0);
}

TEST_F(ClusterConnectionTest, ForcedDeletionFencesTheListedClientOfARestartedGateway) {
  Connect();
  KillGateway();
  gateway_.emplace(cluster_, "gateway:1");
  ASSERT_TRUE(Await(GetLeader().DeleteVolume(kVolume, /*is_forced=*/true)));
  CreateVolume();
  EXPECT_TRUE(HasError(Await(gateway_->client->Open("share")), ErrorCode::kDetached));
}

TEST_F(ClusterConnectionTest, DeletionFencesTheUnlistedClientOfARestartedGateway) {
  Connect();
  ASSERT_TRUE(Await(connection_->WriteZeros(kFirstSector)));
  KillGateway();
  gateway_.emplace(cluster_, "gateway:1");
  EXPECT_TRUE(IsNameFencedByDeletion(/*is_forced=*/false));
}

TEST_F(ClusterConnectionTest, DeletionFencesTheClientOfAnInterruptedConnection) {
  Connect();
  connection_->MarkInterrupted();
  connection_.reset();
  EXPECT_TRUE(IsNameFencedByDeletion(/*is_forced=*/false));
}

TEST_F(ClusterConnectionTest, ClientThatReconnectedWroteAndClosedCausesNoFence) {
  Connect();
  KillGateway();
  gateway_.emplace(cluster_, "gateway:1");
  Connect();
  ASSERT_TRUE(Await(connection_->WriteZeros(kFirstSector)));
  connection_.reset();
  EXPECT_FALSE(IsNameFencedByDeletion(/*is_forced=*/false));
}

TEST_F(ClusterConnectionTest, IdentityTokenOpensOnlyItsVolumeUntilAFence) {
  const std::string first_name = GetUniqueExportName(kVolume);
  connection_ = Await(gateway_->client->Open(first_name)).value();
  EXPECT_TRUE(Await(connection_->WriteZeros(kFirstSector)));
  connection_.reset();
  ASSERT_FALSE(IsNameFencedByDeletion(/*is_forced=*/false));
  EXPECT_TRUE(HasError(Await(gateway_->client->Open(first_name)), ErrorCode::kDetached));

  const std::string second_name = GetUniqueExportName(kVolume + 1);
  connection_ = Await(gateway_->client->Open(second_name)).value();
  ASSERT_TRUE(Await(GetLeader().FenceVolume(kVolume + 1)));
  EXPECT_TRUE(HasError(Await(connection_->WriteZeros(kFirstSector)), ErrorCode::kDetached));
  EXPECT_TRUE(HasError(Await(gateway_->client->Open(second_name)), ErrorCode::kDetached));
}

// The gateway is isolated, and another host has started one with its name.
class OrphanedConnectionTest : public ClusterConnectionTest {
 protected:
  OrphanedConnectionTest() {
    Connect();
    world_.fabric().Isolate("gateway:1");
    other_.client = MakeVolumeClient(other_.process.runtime(), other_.metadata, "gateway:1");
    world_.RunFor(1min);
  }

  SimulatedGateway other_{cluster_, "gateway:2"};
};

TEST_F(OrphanedConnectionTest, DeletionNeedsForceAndFencesTheName) {
  EXPECT_TRUE(HasError(DeleteVolume(), ErrorCode::kConflict));
  ASSERT_TRUE(Await(GetLeader().DeleteVolume(kVolume, /*is_forced=*/true)));
  CreateVolume();
  EXPECT_TRUE(HasError(Await(other_.client->Open("share")), ErrorCode::kDetached));
}

TEST_F(OrphanedConnectionTest, LaterWriterPermitsDeletion) {
  ASSERT_TRUE(Await(Await(other_.client->Open("share")).value()->WriteZeros(kFirstSector)));
  EXPECT_TRUE(DeleteVolume());
}

TEST_F(OrphanedConnectionTest, FencePermitsDeletion) {
  ASSERT_TRUE(Await(GetLeader().FenceVolume(kVolume)));
  EXPECT_TRUE(DeleteVolume());
}

TEST_F(OrphanedConnectionTest, ReturningGatewayPermitsDeletionOnceItsClientHasClosed) {
  connection_.reset();
  world_.fabric().Reconnect("gateway:1");
  world_.RunFor(1min);
  EXPECT_TRUE(DeleteVolume());
}

class IncompleteRestoreTest : public ClusterConnectionTest {
 protected:
  IncompleteRestoreTest() {
    EXPECT_TRUE(Await(GetLeader().UpdateVolume(kVolume, {.is_restoring = true})));
    world_.RunFor(5s);
  }

  void StartRestore() {
    restore_ = Await(gateway_->client->Open(GetUniqueExportName(kVolume))).value();
    ASSERT_TRUE(Await(restore_->WriteZeros(kFirstSector)));
  }
  Task<> OpenByName() { connection_ = (co_await gateway_->client->Open("share")).value(); }

  std::unique_ptr<VolumeConnection> restore_;
};

TEST_F(IncompleteRestoreTest, ConnectionOfTheRestoreCausesNoFence) {
  StartRestore();
  EXPECT_FALSE(IsNameFencedByDeletion(/*is_forced=*/true));
}

TEST_F(IncompleteRestoreTest, ReaderIsFenced) {
  Connect();
  EXPECT_TRUE(IsNameFencedByDeletion(/*is_forced=*/true));
}

TEST_F(IncompleteRestoreTest, WriterThatPrecedesTheRestoreIsFenced) {
  Connect();
  ASSERT_TRUE(Await(connection_->WriteZeros(kFirstSector)));
  EXPECT_TRUE(IsNameFencedByDeletion(/*is_forced=*/true));
}

TEST_F(IncompleteRestoreTest, ClientThatConnectsWithoutTheStoreWaitsUntilItIsListed) {
  StartRestore();
  world_.fabric().Partition("gateway:1", MemoryMetadataServer::kAddress);
  TaskScope scope;
  scope.Spawn(OpenByName());
  world_.RunFor(1min);
  EXPECT_EQ(connection_, nullptr);
  world_.fabric().HealPartitions();
  world_.RunFor(1min);
  EXPECT_NE(connection_, nullptr);
  EXPECT_TRUE(IsNameFencedByDeletion(/*is_forced=*/true));
}

TEST_F(IncompleteRestoreTest, LaterWriterIsFenced) {
  StartRestore();
  Connect();
  ASSERT_TRUE(Await(connection_->WriteZeros(kFirstSector)));
  EXPECT_TRUE(IsNameFencedByDeletion(/*is_forced=*/true));
}

TEST_F(ClusterConnectionTest, SilentGatewayPreventsDeletionUntilItRestarts) {
  Connect();
  KillGateway();
  world_.RunFor(1h);
  EXPECT_TRUE(HasError(DeleteVolume(), ErrorCode::kConflict));
  gateway_.emplace(cluster_, "gateway:1");
  EXPECT_TRUE(DeleteVolume());
}

TEST_F(ClusterConnectionTest, GatewayWithTheSameNameDoesNotPermitDeletion) {
  Connect();
  SimulatedGateway host(cluster_, "gateway:2");
  host.client = MakeVolumeClient(host.process.runtime(), host.metadata, "gateway:1");
  EXPECT_TRUE(HasError(DeleteVolume(), ErrorCode::kConflict));
  world_.RunFor(1min);
  EXPECT_TRUE(Await(host.client->Open("share")));
  EXPECT_TRUE(HasError(DeleteVolume(), ErrorCode::kConflict));
  connection_.reset();
  EXPECT_TRUE(DeleteVolume());
}

TEST_F(ClusterConnectionTest, IsolatedGatewayRestoresEntriesThatOneWithTheSameNameRemoved) {
  Connect();
  world_.fabric().Isolate("gateway:1");
  SimulatedGateway host(cluster_, "gateway:2");
  host.client = MakeVolumeClient(host.process.runtime(), host.metadata, "gateway:1");
  world_.RunFor(1min);
  world_.fabric().Reconnect("gateway:1");
  world_.RunFor(1min);
  EXPECT_TRUE(HasError(DeleteVolume(), ErrorCode::kConflict));
}

TEST_F(ClusterConnectionTest, GatewayWithoutTheStoreStaysListedBesideOneWithTheSameName) {
  Connect();
  world_.fabric().Partition("gateway:1", MemoryMetadataServer::kAddress);
  SimulatedGateway host(cluster_, "gateway:2");
  host.client = MakeVolumeClient(host.process.runtime(), host.metadata, "gateway:1");
  EXPECT_TRUE(HasError(DeleteVolume(), ErrorCode::kConflict));
  world_.RunFor(1min);
  EXPECT_TRUE(HasError(DeleteVolume(), ErrorCode::kConflict));
  connection_.reset();
  world_.fabric().HealPartitions();
  world_.RunFor(1min);
  EXPECT_TRUE(DeleteVolume());
}

TEST_F(ClusterConnectionTest, GatewayWithOnlyRelayedReadsStaysListedBesideOneWithTheSameName) {
  Connect();
  world_.RunFor(1min);  // It finds the leader.
  world_.fabric().Partition("gateway:1", MemoryMetadataServer::kAddress);
  SimulatedGateway host(cluster_, "gateway:2");
  host.client = MakeVolumeClient(host.process.runtime(), host.metadata, "gateway:1");
  world_.RunFor(1min);
  const auto list = DecodeRecord<ConnectionListRecord>(
      cluster_.metadata().Get(MakeKey<ConnectionListRecord>(kVolume)));
  ASSERT_EQ(list.value().record.connections.size(), 1);
  EXPECT_TRUE(list->record.connections.front().is_gateway_name_shared);
}

TEST_F(ClusterConnectionTest, FencedConnectionDoesNotPreventDeletion) {
  Connect();
  KillGateway();
  ASSERT_TRUE(Await(GetLeader().FenceVolume(kVolume)));
  EXPECT_TRUE(DeleteVolume());
}

TEST_F(ClusterConnectionTest, ExactlyOneOfAConnectionAndAConcurrentDeletionSucceeds) {
  constexpr VolumeId kVolumeCount = 60;
  uint32_t deleted_count = 0;
  cluster_.metadata().SetFaults({.max_extra_latency = 20ms});
  for (VolumeId volume = kVolume; volume <= kVolumeCount; ++volume) {
    const auto deletion = GetLeader().DeleteVolume(volume);
    const auto opened = Await(gateway_->client->Open("share"));
    const bool is_deleted = Await(deletion).has_value();
    ASSERT_NE(opened.has_value(), is_deleted);
    ASSERT_TRUE(is_deleted || Await(GetLeader().DeleteVolume(volume, /*is_forced=*/true)));
    deleted_count += is_deleted ? 1 : 0;
    CreateVolume();
  }
  EXPECT_GT(deleted_count, 0);
  EXPECT_LT(deleted_count, kVolumeCount);
}

TEST_F(ClusterConnectionTest, ListIsBoundedAndNamesEveryGateway) {
  SimulatedGateway busy_gateway(cluster_, "gateway:2");
  std::vector<std::unique_ptr<VolumeConnection>> others(ConnectionListRecord::kMaxDetailedCount +
                                                        9);
  for (auto& other : others) other = Await(busy_gateway.client->Open("share")).value();
  Connect();
  ASSERT_TRUE(Await(connection_->WriteZeros(kFirstSector)));

  const VolumeConnectionList list = Await(GetLeader().ListConnections(kVolume)).value();
  EXPECT_EQ(list.connections.size(), ConnectionListRecord::kMaxDetailedCount + 1);
  EXPECT_EQ(list.connections.back().gateway_name, "gateway:1");
  EXPECT_EQ(list.connections.back().number, list.writer_number);
}

TEST_F(ClusterConnectionTest, FencedExportNamesDoNotOpenLaterVolumesOfTheSameName) {
  ASSERT_TRUE(Await(GetLeader().FenceVolume(kVolume)));
  const std::string fenced_name = GetExportName();
  ASSERT_TRUE(Await(GetLeader().FenceVolume(kVolume)));
  for (const VolumeId volume : {kVolume, kVolume + 1}) {
    ASSERT_TRUE(Await(GetLeader().DeleteVolume(volume)));
    if (volume == kVolume) {
      cluster_.KillController(0);
      cluster_.StartController(0);
    }
    CreateVolume();
    EXPECT_TRUE(HasError(Await(gateway_->client->Open("share")), ErrorCode::kDetached));
    EXPECT_TRUE(HasError(Await(gateway_->client->Open(fenced_name)), ErrorCode::kDetached));
    const uint64_t token = GetLeader().observation().volumes.at(volume + 1).record->fence_token;
    EXPECT_TRUE(Await(gateway_->client->Open(ExportName{"share", token}.Format())));
  }
}

TEST_F(ClusterConnectionTest, FirstWriteAfterAFailoverSucceedsWithoutAnOlderWriter) {
  Connect();
  ASSERT_TRUE(Await(connection_->WriteZeros(kFirstSector)));
  for (const bool has_reader : {false, true}) {
    connection_.reset();
    const auto reader = has_reader ? Await(gateway_->client->Open("share")).value() : nullptr;
    Connect();
    cluster_.SetMainsPower(false);
    cluster_.SetMainsPower(true);
    EXPECT_TRUE(Await(connection_->WriteZeros(kFirstSector)));
  }
}

TEST_F(ClusterConnectionTest, FirstWriteAfterFailoversSucceedsBesideAStaleEntry) {
  SimulatedGateway second_gateway(cluster_, "gateway:2");
  Connect();
  ASSERT_TRUE(Await(connection_->WriteZeros(kFirstSector)));
  KillGateway();
  for (const Duration idle_time : {0min, 10min}) {
    const auto connection = Await(second_gateway.client->Open("share")).value();
    for (int failover_count = 0; failover_count < 2; ++failover_count) {
      world_.RunFor(idle_time);
      cluster_.SetMainsPower(false);
      cluster_.SetMainsPower(true);
      ASSERT_TRUE(Await(connection->Read(kFirstSector)));
    }
    EXPECT_TRUE(Await(connection->WriteZeros(kFirstSector)));
  }
}

TEST_F(ClusterConnectionTest, OmittedWriterIsASiblingAfterTheListHasShrunk) {
  SimulatedGateway second_gateway(cluster_, "gateway:2");
  const auto open_connection = [&](SimulatedGateway& gateway, const std::string& client_name) {
    return Await(gateway.client->OpenForClient("share", {.name = client_name})).value();
  };
  const auto older = open_connection(*gateway_, "writer");
  std::vector<std::unique_ptr<VolumeConnection>> others(ConnectionListRecord::kMaxDetailedCount);
  for (auto& other : others) other = open_connection(second_gateway, "reader");
  const auto reader = open_connection(*gateway_, "reader");
  others.clear();
  world_.RunFor(5s);

  const auto newer = open_connection(second_gateway, "writer");
  ASSERT_TRUE(Await(older->WriteZeros(kFirstSector)));
  EXPECT_TRUE(HasError(Await(newer->WriteZeros(kFirstSector)), ErrorCode::kDetached));
}

TEST_F(ClusterConnectionTest, ConnectionOpenedWithoutTheStoreIsASibling) {
  SimulatedGateway second_gateway(cluster_, "gateway:2");
  Connect();
  ASSERT_TRUE(Await(Await(second_gateway.client->Open("share")).value()->WriteZeros(kFirstSector)));
  world_.RunFor(5s);
  world_.fabric().Partition("gateway:1", MemoryMetadataServer::kAddress);
  const auto unlisted = Await(gateway_->client->Open("share")).value();
  const auto newer = Await(second_gateway.client->Open("share")).value();
  ASSERT_TRUE(Await(unlisted->WriteZeros(kFirstSector)));
  EXPECT_TRUE(HasError(Await(newer->WriteZeros(kFirstSector)), ErrorCode::kDetached));
}

TEST_F(ClusterConnectionTest, EntryWithACertificateRepresentsNoUnlistedConnection) {
  const auto listed = Await(gateway_->client->OpenForClient("share", {.name = "reader"})).value();
  world_.fabric().Partition("gateway:1", MemoryMetadataServer::kAddress);
  const Promise<bool> is_open;
  TaskScope scope;
  const auto open_connection = [&]() -> Task<> {
    is_open.SetValue((co_await gateway_->client->Open("share")).has_value());
  };
  scope.Spawn(open_connection());
  world_.RunFor(5s);
  EXPECT_FALSE(is_open.GetFuture().is_ready());
  world_.fabric().HealPartitions();
  EXPECT_TRUE(Await(is_open.GetFuture()));
}

TEST_F(ClusterConnectionTest, OnlyAnotherCertificateTakesOverAfterAWriteSinceItsHandshake) {
  for (const std::string name : {"source", "target"}) {
    const auto older = Await(gateway_->client->OpenForClient("share", {.name = "source"})).value();
    const auto newer = Await(gateway_->client->OpenForClient("share", {.name = name})).value();
    ASSERT_TRUE(Await(older->WriteZeros(kFirstSector)));
    EXPECT_EQ(Await(newer->WriteZeros(kFirstSector)).has_value(), name == "target");
  }
}

TEST_F(ClusterConnectionTest, DelayedFirstWriteIsRefusedAfterOverlappingHandshakes) {
  SimulatedGateway second_gateway(cluster_, "gateway:2");
  std::unique_ptr<VolumeConnection> second;
  const auto open_after = [&](Duration delay) -> Task<> {
    co_await world_.clock().SleepFor(delay);
    second = (co_await second_gateway.client->Open("share")).value();
  };
  world_.fabric().SetSendDelay("gateway:1", 100ms);
  for (Duration delay{}; delay < 700ms; delay += 50ms) {
    TaskScope handshake;
    handshake.Spawn(open_after(delay));
    Connect();
    world_.RunFor(5s);
    ASSERT_TRUE(Await(connection_->WriteZeros(kFirstSector)));
    EXPECT_FALSE(Await(second->WriteZeros(kFirstSector))) << ToSeconds(delay);
    connection_.reset();
    second.reset();
    world_.RunFor(5s);
  }
}

// The parameter is manager.fence_newer_connections.
class NewerConnectionTest : public ClusterConnectionTest, public testing::WithParamInterface<bool> {
 protected:
  NewerConnectionTest() : ClusterConnectionTest({.fences_newer_connections = GetParam()}) {
    Connect();
    EXPECT_TRUE(Await(connection_->WriteZeros(kFirstSector)));
    newer_connection_ = Await(second_gateway_.client->Open("share")).value();
  }

  SimulatedGateway second_gateway_{cluster_, "gateway:2"};
  std::unique_ptr<VolumeConnection> newer_connection_;
};

INSTANTIATE_TEST_SUITE_P(Setting, NewerConnectionTest, testing::Bool());

TEST_P(NewerConnectionTest, WriteOfAnOlderConnectionFencesItAlsoAfterAPowerCut) {
  ASSERT_TRUE(Await(connection_->WriteZeros(kFirstSector)));
  cluster_.SetMainsPower(false);
  cluster_.SetMainsPower(true);
  EXPECT_TRUE(HasError(Await(newer_connection_->WriteZeros(kFirstSector)), ErrorCode::kDetached));

  newer_connection_ = Await(second_gateway_.client->Open("share")).value();
  ASSERT_TRUE(Await(connection_->WriteZeros(kFirstSector)));
  EXPECT_TRUE(HasError(Await(newer_connection_->WriteZeros(kFirstSector)), ErrorCode::kDetached));
  Connect();
  EXPECT_TRUE(Await(connection_->WriteZeros(kFirstSector)));
}

TEST_P(NewerConnectionTest, ReclaimedWriteOfAnOlderConnectionFencesItAfterFailovers) {
  ASSERT_TRUE(Await(connection_->WriteZeros(kFirstSector)));
  for (int failover_count = 0; failover_count < 2; ++failover_count) {
    world_.RunFor(1h);
    cluster_.SetMainsPower(false);
    cluster_.SetMainsPower(true);
  }
  EXPECT_TRUE(HasError(Await(newer_connection_->WriteZeros(kFirstSector)), ErrorCode::kDetached));
}

TEST_P(NewerConnectionTest, OlderConnectionCannotOvertakeAFirstWriteThatWaitsForTheStore) {
  cluster_.metadata().SetFaults({.is_unavailable = true});
  const auto first_write = newer_connection_->WriteZeros(kFirstSector);
  world_.RunFor(1s);
  EXPECT_TRUE(HasError(Await(connection_->WriteZeros(kFirstSector)), ErrorCode::kDetached));
  cluster_.metadata().SetFaults({});
  EXPECT_TRUE(Await(first_write));
}

}  // namespace
}  // namespace spindown
