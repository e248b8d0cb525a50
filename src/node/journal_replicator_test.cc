#include "node/journal_replicator.h"

#include <gtest/gtest.h>

#include "metadata/cluster_record.h"
#include "metadata/journal/metadata_restore.h"
#include "metadata/memory/memory_metadata_store.h"
#include "metadata/retention_records.h"
#include "runtime/virtual/virtual_process.h"

namespace spindown {
namespace {

struct JournalingNode {
  JournalingNode(VirtualWorld& world, MemoryMetadataServer& metadata_server, NodeId id,
                 VirtualStorageOptions storage_options = {})
      : storage(world, storage_options),
        process(world, FormatNodeName(id) + ":1", &storage),
        metadata(metadata_server, process),
        store(metadata, world.RunToCompletion(MetadataJournal::Open(storage)).value()),
        server(process.network()),
        replicator(process.runtime(), server, store, id) {
    tasks.Spawn(RunStore());
    EXPECT_TRUE(world.RunToCompletion(store.Get("key")));
  }

  Task<> RunStore() { std::ignore = co_await store.Run(); }

  VirtualStorage storage;
  VirtualProcess process;
  MemoryMetadataStore metadata;
  JournaledStore store;
  RpcServer server;
  JournalReplicator replicator;
  TaskScope tasks;
};

class JournalReplicatorTest : public testing::Test {
 protected:
  JournalReplicatorTest() {
    HeartbeatResponse response;
    NodeView& view = response.changed_nodes.emplace_back();
    view.id = 2;
    view.address = "n02:1";
    view.power_state = NodePowerState::kOn;
    manager.replicator.ApplyResponse(response);
  }

  VirtualWorld world{1};
  MemoryMetadataServer server{world};
  JournalingNode manager{world, server, 1};
  JournalingNode peer{world, server, 2};
};

TEST_F(JournalReplicatorTest, CommitReachesTheMembersOfEveryNewStream) {
  HeartbeatResponse response;
  response.changed_nodes = {{.id = 3, .address = "n03:1", .power_state = NodePowerState::kOn}};
  manager.replicator.ApplyResponse(response);
  VolumeState state{.id = 1};
  for (const NodeId node : {2, 3}) {
    StreamRecord& stream = state.streams.emplace_back();
    stream.id = state.next_stream_id++;
    stream.members[0].disk = {1, 0};
    stream.members[1].disk = {node, 0};
  }
  ASSERT_TRUE(world.RunToCompletion(
      manager.store.Commit({.puts = {{MakeKey<VolumeState>(1), EncodeRecord(state)}}})));
  world.RunFor(1s);
  EXPECT_TRUE(peer.store.snapshot().FindRecord<VolumeState>(1));
}

TEST_F(JournalReplicatorTest, RestoreKeepsTheRackOfANodeThatOnlyAViewNamed) {
  HeartbeatResponse response;
  response.changed_nodes = {{.id = 3, .address = "n03:1", .rack = "r1"}};
  manager.replicator.ApplyResponse(response);
  world.RunFor(1s);
  std::vector<SnapshotFrame> sources = {{.snapshot = manager.store.snapshot()}};
  sources.front().snapshot.ReplaceRecord("", ClusterRecord{.id = 1});
  const auto restored = MergeForRestore(sources, {.nodes_without_journal = {2, 3}});
  ASSERT_TRUE(restored) << restored.error().message;
  EXPECT_EQ(restored->snapshot.FindRecord<NodeRecord>(2).value().rack, "");
  EXPECT_EQ(restored->snapshot.FindRecord<NodeRecord>(3).value().rack, "r1");
}

TEST_F(JournalReplicatorTest, ReplicationOfAStateOutlastsTheQueueOfABusyPeer) {
  const JournalingNode busy_peer(world, server, 3, {.max_latency = 30s});
  ASSERT_TRUE(world.RunToCompletion(manager.store.Commit(
      {.puts = {{MakeKey<VolumeState>(1), EncodeRecord(VolumeState{.id = 1})}}})));
  const TimePoint start_time = world.clock().GetTime();
  EXPECT_TRUE(world.RunToCompletion(
      manager.replicator.ReplicateVolumeState(1, manager.process.network().ResolvePeer("n03:1"))));
  EXPECT_GT(world.clock().GetTime() - start_time, 2s);
}

TEST_F(JournalReplicatorTest, ConcurrentFailuresSkipNoPeer) {
  HeartbeatResponse response;
  for (NodeId id = 3; id <= 7; ++id) {
    response.changed_nodes.push_back(
        {.id = id, .address = FormatNodeName(id) + ":1", .power_state = NodePowerState::kOn});
  }
  manager.replicator.ApplyResponse(response);
  world.fabric().Isolate("n02:1");
  const JournalingNode reachable_peer(world, server, 7);
  ASSERT_TRUE(
      server.Commit({.puts = {{MakeKey<VolumeRecord>(1), EncodeRecord(VolumeRecord{.id = 1})}}}));
  ASSERT_TRUE(world.RunToCompletion(GetRecord<VolumeRecord>(manager.store, 1)));
  const auto expect_failure = [](JournalReplicator& replicator) -> Task<> {
    const Result<> replicated = co_await replicator.ReplicateVolumeRecord(1);
    EXPECT_FALSE(replicated);
  };
  TaskScope attempts;
  for (int count = 0; count < 2; ++count) attempts.Spawn(expect_failure(manager.replicator));
  world.RunFor(3s);
  EXPECT_TRUE(world.RunToCompletion(manager.replicator.ReplicateVolumeRecord(1)));
}

TEST_F(JournalReplicatorTest, FenceReachesASecondJournalWithoutACommitOfTheManager) {
  ASSERT_TRUE(server.Commit({.puts = {{MakeKey<VolumeRecord>(1),
                                       EncodeRecord(VolumeRecord{.id = 1, .fence_token = 7})}}}));
  ASSERT_TRUE(world.RunToCompletion(GetRecord<VolumeRecord>(manager.store, 1)));
  world.RunFor(1s);
  EXPECT_EQ(peer.store.snapshot().FindRecord<VolumeRecord>(1).value().fence_token, 7);
}

TEST_F(JournalReplicatorTest, DeletionsAreJournaledWhenAJournalMayBeLostOrAManagerEnds) {
  manager.replicator.ApplyResponse({.directive = NodeDirective{.volumes = {{.volume = 1}}}});
  const std::vector<HeartbeatResponse> responses = {
      {.directive = NodeDirective()},
      {.changed_nodes = {{.id = 2, .power_state = NodePowerState::kFailed}}},
      {.changed_nodes = {{.id = 2, .unplanned_boot_id = 2}}},
      {.changed_nodes = {{.id = 3, .is_removed = true}}}};
  DeletedVolumesRecord deleted;
  for (VolumeId id = 1; const HeartbeatResponse& response : responses) {
    world.RunFor(1s);
    deleted.ids.Insert({id, id});
    ASSERT_TRUE(
        server.Commit({.puts = {{MakeKey<DeletedVolumesRecord>(""), EncodeRecord(deleted)}}}));
    manager.replicator.ApplyResponse(response);
    world.RunFor(2s);
    EXPECT_TRUE(
        manager.store.snapshot().FindRecord<DeletedVolumesRecord>("").value().ids.Contains(id++));
  }
}

TEST(KnownNodesTest, NewNodeIsJournaledWithoutANewPosition) {
  VirtualWorld world{1};
  MemoryMetadataServer server{world};
  JournalingNode node(world, server, 1);
  for (const NodeId id : {5, 3}) {
    HeartbeatResponse response;
    response.changed_nodes.push_back({.id = id});
    node.replicator.ApplyResponse(response);
    world.RunFor(100ms);
    EXPECT_TRUE(node.store.snapshot().FindRecord<KnownNodesRecord>("").value().ids.Contains(id));
  }
}

class VolumeRecordReplicationTest : public testing::Test {
 protected:
  // The manager has no peers yet, so its read replicates nothing.
  VolumeRecordReplicationTest() {
    AddNodeView(1, "r1");
    const VolumeRecord record{.id = 1, .fence_token = 7};
    EXPECT_TRUE(server.Commit({.puts = {{MakeKey<VolumeRecord>(1), EncodeRecord(record)}}}));
    EXPECT_TRUE(world.RunToCompletion(GetRecord<VolumeRecord>(manager.store, 1)));
  }

  void AddNodeView(NodeId id, std::string rack) {
    HeartbeatResponse response;
    response.changed_nodes.push_back({.id = id,
                                      .address = FormatNodeName(id) + ":1",
                                      .power_state = NodePowerState::kOn,
                                      .rack = std::move(rack)});
    manager.replicator.ApplyResponse(response);
  }

  Result<> ReplicateRecord() {
    return world.RunToCompletion(manager.replicator.ReplicateVolumeRecord(1));
  }

  VirtualWorld world{1};
  MemoryMetadataServer server{world};
  JournalingNode manager{world, server, 1};
  JournalingNode peer{world, server, 2};
};

TEST_F(VolumeRecordReplicationTest, RecordIsDurableOnSuccessDespiteAnUnreachablePeer) {
  AddNodeView(2, "r2");
  AddNodeView(3, "r2");
  ASSERT_TRUE(ReplicateRecord());
  EXPECT_EQ(peer.store.snapshot().FindRecord<VolumeRecord>(1).value().fence_token, 7);
}

TEST_F(VolumeRecordReplicationTest, StateIsDurableOnTheGivenPeerOnSuccess) {
  ASSERT_TRUE(world.RunToCompletion(manager.store.Commit(
      {.puts = {{MakeKey<VolumeState>(1), EncodeRecord(VolumeState{.id = 1})}}})));
  const auto replicate_state = [&](const std::string& address) {
    const PeerId target = manager.process.network().ResolvePeer(address);
    return world.RunToCompletion(manager.replicator.ReplicateVolumeState(1, target));
  };
  EXPECT_FALSE(replicate_state("n03:1"));
  EXPECT_FALSE(peer.store.snapshot().FindRecord<VolumeState>(1));
  ASSERT_TRUE(replicate_state("n02:1"));
  EXPECT_TRUE(peer.store.snapshot().FindRecord<VolumeState>(1));
}

TEST_F(VolumeRecordReplicationTest, CompletedHomeIsResentUntilAPeerHasIt) {
  for (const bool is_readable : {false, true}) {
    const VolumeState state{.id = 1, .runs = {{.homes = {{.id = 1, .is_readable = is_readable}}}}};
    ASSERT_TRUE(world.RunToCompletion(
        manager.store.Commit({.puts = {{MakeKey<VolumeState>(1), EncodeRecord(state)}}})));
  }
  world.RunFor(10s);
  AddNodeView(2, "r2");
  world.RunFor(1s);
  const auto state = peer.store.snapshot().FindRecord<VolumeState>(1);
  ASSERT_TRUE(state);
  EXPECT_TRUE(state->runs[0].homes[0].is_readable);
}

TEST_F(VolumeRecordReplicationTest, NodeIsUnknownUntilAPeerHasItsRecord) {
  ASSERT_TRUE(world.RunToCompletion(
      SwapRecord(manager.store, 1, Stored<NodeRecord>{{.id = 1, .rack = "r1", .boot_id = 1}})));
  TaskScope tasks;
  tasks.Spawn(manager.replicator.ReplicateNodeRecord());
  AddNodeView(3, "r2");  // It is unreachable.
  world.RunFor(10s);
  EXPECT_TRUE(manager.replicator.is_unknown_to_peers());
  AddNodeView(2, "r2");
  world.RunFor(3s);
  EXPECT_FALSE(manager.replicator.is_unknown_to_peers());
  EXPECT_EQ(peer.store.snapshot().FindRecord<NodeRecord>(1).value().rack, "r1");
}

TEST_F(VolumeRecordReplicationTest, FailsWithoutARunningPeer) {
  EXPECT_TRUE(HasError(ReplicateRecord(), ErrorCode::kUnavailable));
}

TEST_F(VolumeRecordReplicationTest, SameRackSufficesWithoutAnotherRack) {
  AddNodeView(2, "r1");
  EXPECT_TRUE(ReplicateRecord());
  AddNodeView(3, "r2");  // It is unreachable.
  EXPECT_TRUE(HasError(ReplicateRecord(), ErrorCode::kUnavailable));
}

TEST_F(VolumeRecordReplicationTest, FailedRackIsAwaitedUntilTheLeaderRelaxesTheConstraint) {
  AddNodeView(2, "r1");
  HeartbeatResponse response;
  response.changed_nodes = {{.id = 3, .power_state = NodePowerState::kFailed, .rack = "r2"}};
  manager.replicator.ApplyResponse(response);
  EXPECT_TRUE(HasError(ReplicateRecord(), ErrorCode::kUnavailable));
  response.changed_nodes = {{.id = 1, .rack = "r1", .allows_same_rack_logs = true}};
  manager.replicator.ApplyResponse(response);
  EXPECT_TRUE(ReplicateRecord());
}

}  // namespace
}  // namespace spindown
