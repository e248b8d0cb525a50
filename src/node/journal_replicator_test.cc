#include "node/journal_replicator.h"

#include <gtest/gtest.h>

#include "metadata/memory/memory_metadata_store.h"
#include "runtime/virtual/virtual_process.h"

namespace spindown {
namespace {

struct JournalingNode {
  JournalingNode(VirtualWorld& world, MemoryMetadataServer& metadata_server, NodeId id)
      : storage(world),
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

TEST(JournalReplicatorTest, FenceReachesASecondJournalWithoutACommitOfTheManager) {
  VirtualWorld world{1};
  MemoryMetadataServer server{world};
  JournalingNode manager(world, server, 1);
  JournalingNode peer(world, server, 2);
  HeartbeatResponse response;
  NodeView& view = response.changed_nodes.emplace_back();
  view.id = 2;
  view.address = "n02:1";
  view.power_state = NodePowerState::kOn;
  manager.replicator.ApplyResponse(response);

  ASSERT_TRUE(server.Commit({.puts = {{MakeKey<VolumeRecord>(1),
                                       EncodeRecord(VolumeRecord{.id = 1, .fence_token = 7})}}}));
  ASSERT_TRUE(world.RunToCompletion(GetRecord<VolumeRecord>(manager.store, 1)));
  world.RunFor(1s);
  EXPECT_EQ(peer.store.snapshot().FindRecord<VolumeRecord>(1).value().fence_token, 7);
}

}  // namespace
}  // namespace spindown
