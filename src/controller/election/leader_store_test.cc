#include "controller/election/leader_store.h"

#include <gtest/gtest.h>

#include "metadata/memory/memory_metadata_store.h"

namespace spindown {
namespace {

// Keeps the last transaction, so that a test can deliver it again.
class TransactionRecorder final : public MetadataStore {
 public:
  explicit TransactionRecorder(MetadataStore& store) : store_(store) {}

  Task<Result<KeyValue>> Get(std::string key) override { return store_.Get(key); }
  Task<Result<std::vector<KeyValue>>> List(std::string prefix) override {
    return store_.List(prefix);
  }
  Task<Result<Revision>> Commit(Transaction transaction) override {
    return store_.Commit(last_transaction = transaction);
  }

  Transaction last_transaction;

 private:
  MetadataStore& store_;
};

TEST(LeaderStoreTest, DelayedCreationDoesNotUndoDeletion) {
  VirtualWorld world;
  MemoryMetadataServer server(world);
  VirtualProcess process(world, "controller:1");
  MemoryMetadataStore client(server, process);
  TransactionRecorder recorder(client);
  Election election(process.runtime(), client, 2s, "");
  world.RunToCompletion(election.Campaign());
  MetadataMirror mirror(recorder, process.clock());
  LeaderStore store(process.runtime(), recorder, election, mirror);

  ASSERT_TRUE(world.RunToCompletion(store.Write({.puts = {{"cap", "7 machines"}}})));
  const Transaction creation = recorder.last_transaction;
  ASSERT_TRUE(world.RunToCompletion(store.Write({.deletes = {"cap"}})));
  EXPECT_TRUE(HasError(server.Commit(creation), ErrorCode::kConflict));
}

}  // namespace
}  // namespace spindown
