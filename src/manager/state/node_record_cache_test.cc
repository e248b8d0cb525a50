#include "manager/state/node_record_cache.h"

#include <gtest/gtest.h>

#include "metadata/memory/memory_metadata_store.h"

namespace spindown::manager {
namespace {

TEST(NodeRecordCacheTest, ReadsInOneRequestAndAgainOnlyAfterAChangeOfTheNode) {
  VirtualWorld world;
  VirtualProcess process(world, "manager:1");
  MemoryMetadataServer server(world);
  MemoryMetadataStore store(server, process);
  for (const NodeId id : {1, 2}) {
    const NodeRecord record{.id = id, .boot_id = 1, .power_state = NodePowerState::kOn};
    ASSERT_TRUE(server.Commit({.puts = {{MakeKey<NodeRecord>(id), EncodeRecord(record)}}}));
  }
  NodeRecordCache cache(store);
  const auto count_requests = [&] {
    const uint64_t previous_count = server.request_count();
    EXPECT_EQ(world.RunToCompletion(cache.GetNodes({1, 2})).value().at(1).record.id, 2);
    return server.request_count() - previous_count;
  };
  EXPECT_EQ(count_requests(), 1);

  NodeView view{.id = 2, .boot_id = 1, .power_state = NodePowerState::kOn};
  view.disks.push_back({.state = DiskState::kStandby});
  cache.ApplyView(view);
  EXPECT_EQ(count_requests(), 0);

  ++view.boot_id;
  cache.ApplyView(view);
  EXPECT_EQ(count_requests(), 1);
}

}  // namespace
}  // namespace spindown::manager
