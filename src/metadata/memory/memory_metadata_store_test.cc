#include "metadata/memory/memory_metadata_store.h"

#include <gtest/gtest.h>

#include <set>

namespace spindown {
namespace {

class MemoryMetadataStoreTest : public testing::Test {
 protected:
  Result<Revision> PutKey(const std::string& key) {
    return world_.RunToCompletion(store_.Commit({.puts = {{key, "value"}}}));
  }
  bool HasKey(const std::string& key) { return server_.Get(key).revision != 0; }

  VirtualWorld world_;
  MemoryMetadataServer server_{world_};
  VirtualProcess process_{world_, "client:1"};
  MemoryMetadataStore store_{server_, process_};
};

TEST_F(MemoryMetadataStoreTest, CommitDuringOutageHasNoEffect) {
  server_.SetFaults({.is_unavailable = true});
  EXPECT_TRUE(HasError(PutKey("key"), ErrorCode::kUnavailable));
  EXPECT_FALSE(HasKey("key"));
}

TEST_F(MemoryMetadataStoreTest, LostResponseTimesOutAlthoughTheCommitApplied) {
  world_.fabric().PartitionOneWay(MemoryMetadataServer::kAddress, "client:1");
  EXPECT_TRUE(HasError(PutKey("key"), ErrorCode::kTimeout));
  EXPECT_TRUE(HasKey("key"));
}

TEST_F(MemoryMetadataStoreTest, CancelledCommitStillApplies) {
  TaskScope scope;
  scope.Spawn([](MetadataStore& store) -> Task<> {
    std::ignore = co_await store.Commit({.puts = {{"key", "value"}}});
  }(store_));
  scope.CancelAll();
  world_.RunFor(1s);
  EXPECT_TRUE(HasKey("key"));
}

TEST_F(MemoryMetadataStoreTest, UnknownOutcomeIsAppliedEarlyLateOrNever) {
  server_.SetFaults({.unknown_outcome_probability = 1});
  std::set<std::pair<bool, bool>> outcomes;
  for (int index = 0; index < 50; ++index) {
    const std::string key = std::to_string(index);
    ASSERT_TRUE(HasError(PutKey(key), ErrorCode::kTimeout));
    const bool was_applied_at_timeout = HasKey(key);
    world_.RunFor(1min);
    outcomes.emplace(was_applied_at_timeout, HasKey(key));
  }
  EXPECT_EQ(outcomes.size(), 3);
}

}  // namespace
}  // namespace spindown
