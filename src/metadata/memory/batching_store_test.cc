#include "metadata/batching_store.h"

#include <gmock/gmock.h>

#include <deque>

#include "metadata/memory/memory_metadata_store.h"

namespace spindown {
namespace {

// Fails each request that includes the key "corrupt", as the client of etcd does.
class CorruptingStore final : public MetadataStore {
 public:
  explicit CorruptingStore(MetadataStore& store) : store_(store) {}

  Task<Result<KeyValue>> Get(std::string key) override { return store_.Get(std::move(key)); }
  Task<Result<std::vector<KeyValue>>> GetBatch(std::vector<std::string> keys) override {
    if (std::ranges::count(keys, "corrupt") > 0) co_return MakeError(ErrorCode::kCorrupt, "bad");
    co_return co_await store_.GetBatch(std::move(keys));
  }
  Task<Result<std::vector<KeyValue>>> List(std::string prefix) override {
    return store_.List(std::move(prefix));
  }
  Task<Result<Revision>> Commit(Transaction transaction) override {
    return store_.Commit(std::move(transaction));
  }
  Task<Result<CommitOutcomes>> CommitBatch(std::vector<Transaction> transactions) override {
    return store_.CommitBatch(std::move(transactions));
  }

 private:
  MetadataStore& store_;
};

class BatchingStoreTest : public testing::Test {
 protected:
  template <typename T>
  static Task<> StoreResult(Task<T> task, std::optional<T>& result) {
    result = co_await task;
  }
  void StartRead(std::string key) {
    tasks.Spawn(StoreResult(store.Get(std::move(key)), reads.emplace_back()));
  }
  void StartCommit(Transaction transaction) {
    tasks.Spawn(StoreResult(store.Commit(std::move(transaction)), commits.emplace_back()));
  }
  void StartCreation(const std::string& key, std::string value = "") {
    StartCommit({.comparisons = {{key, 0}}, .puts = {{key, std::move(value)}}});
  }
  Task<> RetryRead() {
    while (!co_await store.Get("key")) co_await process.clock().SleepFor(1ms);
  }
  void RunToCompletion() { world.RunToCompletion(tasks.Join()); }

  VirtualWorld world;
  VirtualProcess process{world, "node:1"};
  MemoryMetadataServer server{world};
  MemoryMetadataStore client{server, process};
  CorruptingStore corrupting_store{client};
  BatchingStore store{corrupting_store, process.runtime()};
  std::deque<std::optional<Result<KeyValue>>> reads;
  std::deque<std::optional<Result<Revision>>> commits;
  TaskScope tasks;
};

TEST_F(BatchingStoreTest, ThousandCommitsAndReadsNeedFewRequests) {
  for (int index = 0; index < 1000; ++index) {
    StartCreation(fmt::format("key{}", index), std::to_string(index));
  }
  RunToCompletion();
  EXPECT_EQ(server.request_count(), 16);
  for (int index = 0; index < 1000; ++index) StartRead(fmt::format("key{}", index));
  RunToCompletion();
  EXPECT_EQ(server.request_count(), 16 + 8);
  for (int index = 0; index < 1000; ++index) {
    EXPECT_EQ(reads[index]->value().value, std::to_string(index));
    EXPECT_EQ(reads[index]->value().revision, commits[index]->value());
  }
}

TEST_F(BatchingStoreTest, ConflictFailsOnlyItsOwnTransaction) {
  ASSERT_TRUE(server.Commit({.puts = {{"b", "old"}}}));
  for (const char* key : {"a", "b", "c"}) StartCreation(key, "new");
  RunToCompletion();
  EXPECT_EQ(server.request_count(), 1);
  EXPECT_TRUE(*commits[0] && *commits[2]);
  EXPECT_TRUE(HasError(*commits[1], ErrorCode::kConflict));
  EXPECT_EQ(server.Get("b").value, "old");
}

TEST_F(BatchingStoreTest, TransactionsThatUseEachOthersKeysAreSerialized) {
  StartCommit({.comparisons = {{"a", 0}}, .puts = {{"b", ""}}});
  StartCommit({.comparisons = {{"b", 0}}, .puts = {{"a", ""}}});
  StartCommit({.deletes = {"b"}});
  RunToCompletion();
  EXPECT_TRUE(*commits[0]);
  EXPECT_TRUE(HasError(*commits[1], ErrorCode::kConflict));
  EXPECT_GT(commits[2]->value(), commits[0]->value());
}

TEST_F(BatchingStoreTest, LargeTransactionsGetTheirOwnRequests) {
  for (const char* key : {"a", "b"}) StartCreation(key, std::string(2 * kMiB, 'x'));
  Transaction long_transaction;
  while (long_transaction.puts.size() < Transaction::kMaxOperationCount) {
    long_transaction.puts.push_back({std::to_string(long_transaction.puts.size()), ""});
  }
  StartCommit(long_transaction);
  StartCreation("c");
  RunToCompletion();
  EXPECT_EQ(server.request_count(), 4);
  for (const auto& revision : commits) EXPECT_TRUE(*revision);
}

TEST_F(BatchingStoreTest, ReadDoesNotJoinARequestThatHasAlreadyLeft) {
  StartRead("key");
  ASSERT_TRUE(world.RunUntil([&] { return server.request_count() == 1; }, 1s));
  ASSERT_TRUE(server.Commit({.puts = {{"key", "new"}}}));
  StartRead("key");
  RunToCompletion();
  EXPECT_EQ(reads[0]->value().value, "");
  EXPECT_EQ(reads[1]->value().value, "new");
}

TEST_F(BatchingStoreTest, CorruptValueFailsOnlyItsOwnRead) {
  for (const char* key : {"a", "b", "corrupt", "c", "d"}) StartRead(key);
  RunToCompletion();
  EXPECT_TRUE(*reads[0] && *reads[1] && *reads[3] && *reads[4]);
  EXPECT_TRUE(HasError(*reads[2], ErrorCode::kUnavailable));
}

TEST_F(BatchingStoreTest, UnknownOutcomeIsReportedAndNotRepeated) {
  server.SetFaults({.should_drop_commit_responses = true});
  for (const char* key : {"a", "b"}) StartCreation(key);
  RunToCompletion();
  EXPECT_EQ(server.request_count(), 1);
  for (const auto& revision : commits) EXPECT_TRUE(HasError(*revision, ErrorCode::kTimeout));
}

TEST_F(BatchingStoreTest, CancelledCommitIsNotSentAndDoesNotAffectOthers) {
  std::optional<Result<Revision>> revision;
  TaskScope cancelled;
  cancelled.Spawn(StoreResult(store.Commit({.puts = {{"cancelled", ""}}}), revision));
  StartCreation("key");
  cancelled.CancelAll();
  RunToCompletion();
  EXPECT_TRUE(*commits[0]);
  EXPECT_EQ(server.Get("cancelled").revision, 0);
}

TEST_F(BatchingStoreTest, LostRequestDelaysALaterOneOnlyBriefly) {
  world.fabric().Partition("node:1", std::string(MemoryMetadataServer::kAddress));
  StartRead("lost");
  world.RunFor(1ms);
  world.fabric().HealPartitions();
  StartRead("key");
  world.RunFor(200ms);
  EXPECT_FALSE(reads[0].has_value());
  EXPECT_TRUE(reads[1].has_value());
}

TEST_F(BatchingStoreTest, RetriesOfManyCallersShareOneBackoff) {
  server.SetFaults({.is_unavailable = true});
  for (int count = 0; count < 500; ++count) tasks.Spawn(RetryRead());
  world.RunFor(10s);
  EXPECT_LT(server.request_count(), 50);
  server.SetFaults({});
  world.RunFor(600ms);
  EXPECT_TRUE(tasks.empty());
}

}  // namespace
}  // namespace spindown
