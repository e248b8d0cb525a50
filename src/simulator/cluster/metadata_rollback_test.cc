// Cold starts of a whole cluster, on current and on rolled-back metadata.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "controller/volumes/volume_status.h"
#include "metadata/history_records.h"
#include "metadata/journal/metadata_restore.h"
#include "node/journaled_node.h"
#include "simulator/cluster/simulated_cluster.h"

namespace spindown {
namespace {

using testing::HasSubstr;

constexpr std::initializer_list<NodeId> kMajorityNodes = {3, 4, 6, 7, 8};
constexpr std::initializer_list<NodeId> kMinorityNodes = {1, 2, 5};

class MetadataRollbackTest : public testing::Test {
 protected:
  static SimulatedClusterOptions MakeOptions() {
    SimulatedClusterOptions options{.node_count = 8, .racks = {"a", "b"}};
    options.config.policy.name = "always-on";
    options.config.node.disk_count = 1;
    options.config.node.boot_time = 1s;
    return options;
  }

  MetadataRollbackTest() {
    CreateVolume("first");
    old_contents_ = cluster_.metadata().CopyContents();
    CreateVolume("second");
  }

  void CreateVolume(const std::string& name) {
    EXPECT_TRUE(world_.RunToCompletion(cluster_.CreateVolumes({{.name = name, .size = kGiB}})));
    world_.RunFor(5s);
  }
  // Unlike CreateVolume, it does not wait for every node.
  void CreateThirdVolume() {
    EXPECT_TRUE(world_.RunToCompletion(
        cluster_.FindLeader()->CreateVolume({.name = "third", .size = kGiB})));
  }
  void RestartWithout(std::initializer_list<NodeId> absent_nodes) {
    cluster_.SetMainsPower(false);
    cluster_.SetMainsPower(true);
    for (const NodeId id : absent_nodes) cluster_.GetServer(id).power().SetMainsPower(false);
  }
  // Stops the cluster first.
  std::vector<SnapshotFrame> ExportJournals() {
    cluster_.SetMainsPower(false);
    std::vector<SnapshotFrame> journals;
    for (SimulatedServer& server : cluster_.servers()) {
      journals.push_back(world_.RunToCompletion(ReadNodeJournal(server.storage())).value());
    }
    return journals;
  }
  // Stops the cluster, and replaces the store with the merged journals of all nodes.
  void RestoreMetadata() { RestoreMetadata(ExportJournals()); }
  void RestoreMetadata(const std::vector<SnapshotFrame>& journals) {
    cluster_.SetMainsPower(false);
    cluster_.metadata().ReplaceContents({});
    world_.fabric().SetPowered(MemoryMetadataServer::kAddress, true);
    MemoryMetadataStore store(cluster_.metadata(), client_);
    const MetadataSnapshot snapshot = MergeForRestore(journals, {}).value().snapshot;
    EXPECT_TRUE(world_.RunToCompletion(WriteRestoredMetadata(store, snapshot)));
  }
  Task<Result<HeartbeatResponse>> SendHeartbeat(HeartbeatRequest request) {
    Network& network = client_.network();
    co_return co_await CallPeer(network, network.ResolvePeer("controller1:7000"), request, 1s);
  }
  bool WaitUntilServing(Duration timeout) {
    const auto is_serving = [&] {
      const Leader* const leader = cluster_.FindLeader();
      if (leader == nullptr) return false;
      return leader->cluster().IsServing(leader->cluster().volumes().at(1));
    };
    return world_.RunUntil(is_serving, timeout);
  }
  // After the export, only kMinorityNodes run. They delete volume 2 and create volume 3.
  std::vector<SnapshotFrame> ExportOutdatedJournals() {
    for (const NodeId id : kMajorityNodes) {
      cluster_.GetServer(id).power().SetMainsPower(false);
      world_.RunFor(1min);
    }
    std::vector<SnapshotFrame> journals = ExportJournals();
    RestartWithout(kMajorityNodes);
    EXPECT_TRUE(WaitUntilServing(1min));
    EXPECT_TRUE(world_.RunToCompletion(cluster_.FindLeader()->DeleteVolume(2, true)));
    CreateThirdVolume();
    return journals;
  }
  void WaiveWitnesses() {
    ASSERT_TRUE(world_.RunToCompletion(
        cluster_.FindLeader()->ChangeSettings({{"controller.allow_majority_cold_start", "true"}})));
  }
  bool IsVolumeStored(VolumeId id) {
    return cluster_.metadata().Get(MakeKey<VolumeRecord>(id)).revision != 0;
  }
  void ExpectEveryNodeToRefuse() {
    for (const SimulatedServer& server : cluster_.servers()) {
      EXPECT_THAT(server.refusal().value_or(Error()).message, HasSubstr("metadata restore"));
    }
    EXPECT_EQ(cluster_.FindLeader(), nullptr);
  }

  VirtualWorld world_;
  SimulatedCluster cluster_{world_, MakeOptions()};
  VirtualProcess client_{world_, "client:1"};
  MemoryMetadataServer::Contents old_contents_;
};

TEST_F(MetadataRollbackTest, ColdStartWithoutMostOfOneRackServesAfterOneSpinUp) {
  // An open stream would wait for its absent member.
  ASSERT_TRUE(world_.RunToCompletion(cluster_.FindLeader()->Quiesce()));
  RestartWithout({1, 3, 5});
  EXPECT_TRUE(WaitUntilServing(20s));
}

TEST_F(MetadataRollbackTest, ColdStartWithoutAWholeRackServesAfterTheWaiver) {
  ASSERT_TRUE(world_.RunToCompletion(cluster_.FindLeader()->Quiesce()));
  RestartWithout({1, 3, 5, 7});
  ASSERT_FALSE(WaitUntilServing(1min));
  WaiveWitnesses();
  EXPECT_TRUE(WaitUntilServing(20s));
}

TEST_F(MetadataRollbackTest, ColdStartWithoutAWholeRackServesAfterItsRemoval) {
  ASSERT_TRUE(world_.RunToCompletion(cluster_.FindLeader()->Quiesce()));
  RestartWithout({1, 3, 5, 7});
  ASSERT_FALSE(WaitUntilServing(1min));
  for (const NodeId id : {1, 3, 5, 7}) {
    ASSERT_TRUE(world_.RunToCompletion(cluster_.FindLeader()->DeclareDestroyed({id})));
  }
  EXPECT_TRUE(WaitUntilServing(20s));
}

TEST_F(MetadataRollbackTest, OneAbsentWitnessIsNoAbsentRack) {
  for (const NodeId id : {1, 3, 5}) {
    cluster_.GetServer(id).power().SetMainsPower(false);
    world_.RunFor(1min);
  }
  ASSERT_TRUE(world_.RunToCompletion(cluster_.FindLeader()->Quiesce()));
  RestartWithout({7});
  EXPECT_TRUE(WaitUntilServing(20s));
}

TEST_F(MetadataRollbackTest, ColdStartDoesNotWaitForNodesThatHadFailedBefore) {
  const std::initializer_list<NodeId> failed_nodes = {3, 4, 6, 7, 8};
  for (const NodeId id : failed_nodes) {
    cluster_.GetServer(id).power().SetMainsPower(false);
    world_.RunFor(1min);
  }
  RestartWithout(failed_nodes);
  EXPECT_TRUE(WaitUntilServing(20s));
}

TEST_F(MetadataRollbackTest, MinorityOfTheWitnessesNeitherServesNorChangesVolumes) {
  RestartWithout({3, 4, 7, 8});
  EXPECT_FALSE(WaitUntilServing(1min));
  const Result<> deleted = world_.RunToCompletion(cluster_.FindLeader()->DeleteVolume(2, true));
  ASSERT_FALSE(deleted);
  EXPECT_THAT(deleted.error().message, HasSubstr("n03, n04, n07, n08"));
  for (const NodeId id : {3, 4, 7, 8}) cluster_.GetServer(id).power().SetMainsPower(true);
  EXPECT_TRUE(WaitUntilServing(20s));
}

TEST_F(MetadataRollbackTest, WitnessesThatAnEmergencyPoweredOffAreBootedAndAwaited) {
  ASSERT_TRUE(world_.RunToCompletion(cluster_.FindLeader()->SetPolicy("adaptive")));
  ASSERT_TRUE(world_.RunToCompletion(cluster_.FindLeader()->StartEmergency(1min)));
  RestartWithout({3, 4, 5, 6, 7, 8});
  EXPECT_FALSE(WaitUntilServing(1min));

  RestartWithout({});
  for (SimulatedServer& server : cluster_.servers()) server.power().Reset(ResetType::kForceOff);
  EXPECT_TRUE(WaitUntilServing(1min));
}

TEST_F(MetadataRollbackTest, EachNodeFindsARollbackWithinOneTermAfterRenewalsHaveOvertakenIt) {
  const Revision lost_revision = cluster_.metadata().revision();
  for (SimulatedServer& server : cluster_.servers()) {
    RestartWithout({1, 2, 3, 4, 5, 6, 7, 8});
    cluster_.metadata().ReplaceContents(old_contents_);
    ASSERT_TRUE(world_.RunUntil([&] { return cluster_.metadata().revision() > lost_revision; }));
    server.power().SetMainsPower(true);
    EXPECT_FALSE(WaitUntilServing(10s));
  }
  ExpectEveryNodeToRefuse();
}

TEST_F(MetadataRollbackTest, RunningNodesStopWhenTheControllerRestartsOnOldMetadata) {
  cluster_.KillController(0);
  cluster_.metadata().ReplaceContents(old_contents_);
  cluster_.StartController(0);
  world_.RunFor(10s);
  ExpectEveryNodeToRefuse();
}

// A restore removes a node that is merely cut off, and the node's process returns.
TEST_F(MetadataRollbackTest, PositionOfARemovedNodeIsNoEvidence) {
  cluster_.KillController(0);
  cluster_.GetServer(8).power().SetMainsPower(false);
  const std::string key = MakeKey<NodeRecord>(8);
  NodeRecord record = DecodeRecord<NodeRecord>(cluster_.metadata().Get(key)).value().record;
  record.is_removed = true;
  ASSERT_TRUE(cluster_.metadata().Commit({.puts = {{key, EncodeRecord(record)}}}));
  cluster_.StartController(0);
  ASSERT_TRUE(WaitUntilServing(20s));

  VirtualProcess process(world_, "removed:1");
  const HeartbeatRequest request{.node = 8, .boot_id = 1, .position = TermPosition{.term = 9}};
  CallPeer(process.network(), process.network().ResolvePeer("controller1:7000"), request, 1s);
  world_.RunFor(10s);
  EXPECT_EQ(cluster_.metadata().Get(MakeKey<RollbackRecord>("")).revision, 0);
}

TEST_F(MetadataRollbackTest, DelayedHeartbeatsFromBeforeARestoreNeitherRefuteNorConfirmTheHistory) {
  const TermPosition position = cluster_.FindLeader()->store().position();
  const std::initializer_list<NodeId> absent_nodes = {3, 4, 7, 8};
  RestoreMetadata();
  RestartWithout(absent_nodes);
  ASSERT_FALSE(WaitUntilServing(20s));

  for (const HeartbeatRequest& request :
       {HeartbeatRequest{.node = 3, .boot_id = 1},
        HeartbeatRequest{.node = 4, .boot_id = 1, .position = position}}) {
    const Result<HeartbeatResponse> response = world_.RunToCompletion(SendHeartbeat(request));
    ASSERT_TRUE(response);
    EXPECT_THAT(response->refusal, HasSubstr("predates restore number 1"));
  }
  EXPECT_FALSE(WaitUntilServing(20s));
  EXPECT_EQ(cluster_.metadata().Get(MakeKey<RollbackRecord>("")).revision, 0);
  for (const NodeId id : absent_nodes) cluster_.GetServer(id).power().SetMainsPower(true);
  EXPECT_TRUE(WaitUntilServing(1min));
}

TEST_F(MetadataRollbackTest,
       RunningNodesStopWhenTheControllerRestartsOnMetadataFromBeforeARestore) {
  RestoreMetadata();
  RestartWithout({});
  ASSERT_TRUE(WaitUntilServing(1min));
  cluster_.KillController(0);
  cluster_.metadata().ReplaceContents(old_contents_);
  cluster_.StartController(0);
  world_.RunFor(10s);
  ExpectEveryNodeToRefuse();
  EXPECT_THAT(cluster_.GetServer(1).refusal().value_or(Error()).message,
              HasSubstr("lacks restore number 1"));
}

// Another application of the same etcd, or `--bump-revision`, raises the revision.
TEST_F(MetadataRollbackTest, RunningClusterStopsOnASnapshotOfItsTermWithARaisedRevision) {
  old_contents_.revision = cluster_.metadata().revision() + 1000;
  cluster_.metadata().ReplaceContents(old_contents_);
  world_.RunFor(10s);
  ExpectEveryNodeToRefuse();
}

TEST_F(MetadataRollbackTest, RunningNodesJournalNothingFromBeforeARestore) {
  RestoreMetadata();
  RestartWithout({});
  ASSERT_TRUE(WaitUntilServing(1min));
  const auto get_next_stream_id = [&] {
    const KeyValue entry = cluster_.metadata().Get(MakeKey<VolumeState>(1));
    return DecodeRecord<VolumeState>(entry).value().record.next_stream_id;
  };
  const StreamId next_stream_id = get_next_stream_id();
  cluster_.KillController(0);
  old_contents_.revision += 100'000;
  for (auto& [key, entry] : old_contents_.entries) entry.revision += 100'000;
  cluster_.metadata().ReplaceContents(old_contents_);
  world_.RunFor(20min);  // Includes a garbage collection, which reads the volume's state.
  ExpectEveryNodeToRefuse();

  RestoreMetadata();
  EXPECT_GE(get_next_stream_id(), next_stream_id + 65536);
}

TEST_F(MetadataRollbackTest, OutdatedRestoreDoesNotServeWithAMajorityAndCanBeRepeated) {
  const std::vector<SnapshotFrame> outdated_journals = ExportOutdatedJournals();
  // The second restore has current journals only of the nodes that ran on the first.
  for (int restore_count = 0; restore_count < 2; ++restore_count) {
    std::vector<SnapshotFrame> journals = ExportJournals();
    for (const NodeId id : kMinorityNodes) journals[id - 1] = outdated_journals[id - 1];
    RestoreMetadata(journals);
    RestartWithout(kMinorityNodes);
    EXPECT_FALSE(WaitUntilServing(10min));
    for (const NodeId id : kMinorityNodes) cluster_.GetServer(id).power().SetMainsPower(true);
    world_.RunFor(30s);
    ExpectEveryNodeToRefuse();
  }
  RestoreMetadata();
  EXPECT_FALSE(IsVolumeStored(2));
  EXPECT_TRUE(IsVolumeStored(3));
  RestartWithout({});
  EXPECT_TRUE(WaitUntilServing(1min));
}

TEST_F(MetadataRollbackTest, BackupOfAnOutdatedRestoreSupersedesNoJournalOfItsGeneration) {
  const std::vector<SnapshotFrame> outdated_journals = ExportOutdatedJournals();
  RestoreMetadata();
  RestartWithout(kMajorityNodes);
  ASSERT_FALSE(WaitUntilServing(1min));

  RestoreMetadata(outdated_journals);
  MemoryMetadataStore store(cluster_.metadata(), client_);
  const MetadataSnapshot backup = world_.RunToCompletion(ReadBackup(store)).value();
  std::vector<SnapshotFrame> sources = ExportJournals();
  sources.push_back({.snapshot = backup});
  RestoreMetadata(sources);
  EXPECT_FALSE(IsVolumeStored(2));
}

TEST_F(MetadataRollbackTest, BackupOfAnUnconfirmedRestoreSupersedesNoJournalOfAnOmittedNode) {
  const NodeId manager = cluster_.FindLeader()->observation().volumes.at(1).manager;
  std::vector<SnapshotFrame> sources = ExportJournals();
  MetadataSnapshot backup = MergeForRestore(sources, {}).value().snapshot;
  backup.Erase(MakeKey<NodeRecord>(manager));
  backup.Merge("key", {.generation = 1, .revision = 2, .value = "old"});
  sources[manager - 1].snapshot.Merge("key", {.revision = 9, .value = "new"});
  sources.push_back({.snapshot = backup});
  EXPECT_EQ(MergeForRestore(sources, {}).value().snapshot.values().at("key").value, "new");
}

TEST_F(MetadataRollbackTest, RestoreWaitsOnlyForOneBootOfEachNode) {
  RestoreMetadata();
  RestartWithout({7});
  world_.RunFor(1min);
  ASSERT_FALSE(world_.RunToCompletion(cluster_.FindLeader()->DeleteVolume(2, true)));
  RestartWithout({8});
  world_.RunFor(1min);
  EXPECT_TRUE(world_.RunToCompletion(cluster_.FindLeader()->DeleteVolume(2, true)));
}

TEST_F(MetadataRollbackTest, MajorityDoesNotServeARollbackThatOnlyTheAbsentNodesKnow) {
  old_contents_ = cluster_.metadata().CopyContents();
  for (const NodeId id : kMajorityNodes) cluster_.GetServer(id).power().SetMainsPower(false);
  world_.RunFor(1min);
  CreateThirdVolume();
  RestartWithout(kMinorityNodes);
  cluster_.metadata().ReplaceContents(old_contents_);
  world_.RunFor(2min);
  ASSERT_FALSE(world_.RunToCompletion(cluster_.FindLeader()->DeleteVolume(2, true)));
  for (const NodeId id : kMinorityNodes) cluster_.GetServer(id).power().SetMainsPower(true);
  world_.RunFor(30s);
  ExpectEveryNodeToRefuse();
}

TEST_F(MetadataRollbackTest, MaintenanceOfAwaitedNodesDoesNotEndTheWaitOfAnyLeader) {
  old_contents_ = cluster_.metadata().CopyContents();
  for (const NodeId id : kMajorityNodes) cluster_.GetServer(id).power().SetMainsPower(false);
  world_.RunFor(1min);
  CreateThirdVolume();
  RestartWithout(kMinorityNodes);
  cluster_.metadata().ReplaceContents(old_contents_);
  world_.RunFor(1min);
  for (const NodeId id : kMinorityNodes) {
    std::ignore = world_.RunToCompletion(
        cluster_.FindLeader()->ApplyNodeAction(id, NodeAction::kStartMaintenance));
    ASSERT_TRUE(cluster_.FindLeader()->cluster().nodes().at(id).record().is_in_maintenance);
  }
  ASSERT_FALSE(world_.RunToCompletion(cluster_.FindLeader()->DeleteVolume(2, true)));
  RestartWithout(kMinorityNodes);
  world_.RunFor(1min);
  EXPECT_FALSE(world_.RunToCompletion(cluster_.FindLeader()->DeleteVolume(2, true)));
}

TEST_F(MetadataRollbackTest, SettingLetsAMajorityServeOnce) {
  ASSERT_TRUE(world_.RunToCompletion(cluster_.FindLeader()->Quiesce()));
  RestartWithout({7, 8});
  ASSERT_FALSE(WaitUntilServing(1min));
  const LeaderView& view = cluster_.FindLeader()->view();
  EXPECT_THAT(GetVolumeStatus(view, view.cluster.volumes().at(2)).blocked_reason,
              HasSubstr("n07, n08"));
  WaiveWitnesses();
  ASSERT_TRUE(WaitUntilServing(1min));

  ASSERT_TRUE(world_.RunToCompletion(cluster_.FindLeader()->Quiesce()));
  RestartWithout({5, 6, 7, 8});
  EXPECT_FALSE(WaitUntilServing(1min));
}

TEST_F(MetadataRollbackTest, ConfirmedDeletionSurvivesAnImmediateLossOfTheStore) {
  ASSERT_TRUE(world_.RunToCompletion(cluster_.FindLeader()->DeleteVolume(2, true)));
  RestoreMetadata();
  EXPECT_EQ(cluster_.metadata().Get(MakeKey<VolumeRecord>(2)).revision, 0);
}

}  // namespace
}  // namespace spindown
