#include "metadata/history_guard.h"

#include <gmock/gmock.h>

#include "metadata/cluster_record.h"
#include "metadata/history_records.h"
#include "metadata/leader_record.h"
#include "metadata/memory/memory_metadata_store.h"
#include "metadata/records.h"

namespace spindown {
namespace {

using testing::HasSubstr;

// `guard` has seen one renewal more than `snapshot` has.
class HistoryGuardTest : public testing::Test {
 protected:
  HistoryGuardTest() {
    PutRecord(RestoreRecord{.generation = 1, .history_id = 5});
    PutRecord(ClusterRecord{.id = 9});
    BeginTerm(1);
    snapshot = server.CopyContents();
    snapshot.revision += 1000;
    EXPECT_TRUE(world.RunToCompletion(guard.Get("key")));
    EXPECT_TRUE(world.RunToCompletion(guard.Commit({.puts = {{kRenewalKey, ""}}})));
    tasks.Spawn(RecordHistoryEnd());
  }

  Task<> RecordHistoryEnd() { end_message = (co_await guard.WaitForHistoryEnd()).error().message; }

  template <typename Record>
  void PutRecord(const Record& record) {
    EXPECT_TRUE(server.Commit({.puts = {{MakeKey<Record>(""), EncodeRecord(record)}}}));
  }
  void BeginTerm(uint64_t term) {
    PutRecord(LeaderRecord{.term = term,
                           .past_terms = {{term - 1, 0, server.Get(kRenewalKey).revision}}});
    EXPECT_TRUE(server.Commit({.puts = {{kRenewalKey, ""}}}));
  }
  Result<Revision> CommitKey() {
    return world.RunToCompletion(guard.Commit({.puts = {{"key", ""}}}));
  }
  bool HasRollbackRecord() const { return server.Get(MakeKey<RollbackRecord>("")).revision != 0; }

  VirtualWorld world;
  VirtualProcess process{world, "gateway:1"};
  MemoryMetadataServer server{world};
  MemoryMetadataStore store{server, process};
  HistoryGuard guard{store, process.clock()};
  MemoryMetadataServer::Contents snapshot;
  std::string end_message;
  TaskScope tasks;
};

TEST_F(HistoryGuardTest, CommitSucceedsInALaterTermAndConflictsAreReturned) {
  BeginTerm(2);
  EXPECT_TRUE(CommitKey());
  EXPECT_TRUE(HasError(world.RunToCompletion(guard.Commit({.comparisons = {{"key", 0}}})),
                       ErrorCode::kConflict));
  world.RunFor(5s);
  EXPECT_EQ(end_message, "");
}

TEST_F(HistoryGuardTest, NewTermDoesNotHideARollback) {
  server.ReplaceContents(snapshot);
  BeginTerm(2);
  EXPECT_TRUE(HasError(CommitKey(), ErrorCode::kUnavailable));
  world.RunFor(5s);
  EXPECT_EQ(server.Get("key").revision, 0);
  EXPECT_THAT(end_message, HasSubstr("etcd was rolled back"));
  EXPECT_TRUE(HasRollbackRecord());
}

TEST_F(HistoryGuardTest, EmptyStoreYieldsNoMissingKeyAndStaysEmpty) {
  server.ReplaceContents({});
  EXPECT_TRUE(HasError(world.RunToCompletion(guard.Get("key")), ErrorCode::kUnavailable));
  EXPECT_FALSE(CommitKey());
  world.RunFor(5s);
  EXPECT_EQ(end_message, "");
  EXPECT_TRUE(server.List("").empty());
}

TEST_F(HistoryGuardTest, RepeatedRestoreEndsOnlyThisProcess) {
  snapshot.entries.at(MakeKey<RestoreRecord>("")).value =
      EncodeRecord(RestoreRecord{.generation = 1, .history_id = 6});
  server.ReplaceContents(snapshot);
  EXPECT_FALSE(world.RunToCompletion(guard.List("")));
  world.RunFor(5s);
  EXPECT_THAT(end_message, HasSubstr("etcd was restored"));
  EXPECT_FALSE(HasRollbackRecord());
}

TEST_F(HistoryGuardTest, BatchReadTakesOneRequestForEachHundredKeysAndDetectsARollback) {
  std::vector<std::string> keys(200, "missing");
  keys.back() = kRenewalKey;
  const uint64_t request_count = server.request_count();
  const std::vector<KeyValue> entries = world.RunToCompletion(guard.GetBatch(keys)).value();
  EXPECT_EQ(server.request_count(), request_count + 2);
  ASSERT_EQ(entries.size(), keys.size());
  EXPECT_EQ(entries.back().revision, server.revision());
  server.ReplaceContents(snapshot);
  EXPECT_FALSE(world.RunToCompletion(guard.GetBatch(keys)));
}

// Returns the response to the first batch read only after `first_response_delay`.
class ReorderingStore final : public MetadataStore {
 public:
  ReorderingStore(MetadataStore& store, Clock& clock, Duration first_response_delay)
      : store_(store), clock_(clock), delay_(first_response_delay) {}

  Task<Result<KeyValue>> Get(std::string key) override { return store_.Get(std::move(key)); }
  Task<Result<std::vector<KeyValue>>> GetBatch(std::vector<std::string> keys) override {
    const Duration delay = std::exchange(delay_, {});
    Result<std::vector<KeyValue>> entries = co_await store_.GetBatch(std::move(keys));
    co_await clock_.SleepFor(delay);
    co_return entries;
  }
  Task<Result<std::vector<KeyValue>>> List(std::string prefix) override {
    return store_.List(std::move(prefix));
  }
  Task<Result<Revision>> Commit(Transaction transaction) override {
    return store_.Commit(std::move(transaction));
  }

 private:
  MetadataStore& store_;
  Clock& clock_;
  Duration delay_;
};

// Refuses each transaction, as the proxy refuses that of a gateway with a RollbackRecord.
class ReadOnlyStore final : public MetadataStore {
 public:
  explicit ReadOnlyStore(MetadataStore& store) : store_(store) {}

  Task<Result<KeyValue>> Get(std::string key) override { return store_.Get(std::move(key)); }
  Task<Result<std::vector<KeyValue>>> List(std::string prefix) override {
    return store_.List(std::move(prefix));
  }
  Task<Result<Revision>> Commit(Transaction /*transaction*/) override {
    co_return MakeError(ErrorCode::kPermissionDenied, "the store is read-only");
  }

 private:
  MetadataStore& store_;
};

TEST_F(HistoryGuardTest, RollbackEndsAProcessThatMayNotRecordIt) {
  ReadOnlyStore read_only_store(store);
  HistoryGuard gateway_guard(read_only_store, process.clock());
  ASSERT_TRUE(world.RunToCompletion(gateway_guard.Get("key")));
  server.ReplaceContents(snapshot);
  EXPECT_FALSE(world.RunToCompletion(gateway_guard.Get("key")));
  EXPECT_THAT(world.RunToCompletion(gateway_guard.WaitForHistoryEnd()).error().message,
              HasSubstr("etcd was rolled back"));
  EXPECT_FALSE(HasRollbackRecord());
}

Task<> ExpectSuccessfulRead(MetadataStore& store) { EXPECT_TRUE(co_await store.Get("key")); }

TEST_F(HistoryGuardTest, LateResponseFromBeforeTheClusterRecordIsNoRollback) {
  server.ReplaceContents({});
  ReorderingStore reordering_store(store, process.clock(), 1s);
  HistoryGuard new_guard(reordering_store, process.clock());
  TaskScope reads;
  reads.Spawn(ExpectSuccessfulRead(new_guard));
  world.RunFor(100ms);
  PutRecord(ClusterRecord{.id = 10});
  reads.Spawn(ExpectSuccessfulRead(new_guard));
  world.RunToCompletion(reads.Join());
}

}  // namespace
}  // namespace spindown
