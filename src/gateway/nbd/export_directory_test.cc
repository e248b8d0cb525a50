#include "gateway/nbd/export_directory.h"

#include <gtest/gtest.h>

#include "gateway/testing/fake_cluster.h"
#include "metadata/records.h"
#include "metadata/revocation_key.h"
#include "metadata/schema.h"

namespace spindown::nbd {
namespace {

// Fails one read, or returns outdated entries like an etcd member after a pause.
class FaultyStore final : public MetadataStore {
 public:
  FaultyStore(MemoryMetadataServer& server, VirtualProcess& process) : store_(server, process) {}

  Task<Result<KeyValue>> Get(std::string key) override {
    if (key.starts_with(VolumeRecord::kKeyPrefix)) ++volume_read_count;
    if (stale_entries.contains(key)) co_return stale_entries.at(key);
    co_return co_await CountRead(store_.Get(key));
  }
  Task<Result<std::vector<KeyValue>>> List(std::string prefix) override {
    if (prefix == VolumeRecord::kKeyPrefix) ++volume_list_count;
    return CountRead(store_.List(prefix));
  }
  Task<Result<Revision>> Commit(Transaction transaction) override {
    return store_.Commit(std::move(transaction));
  }

  int read_count_before_failure = -1;
  int volume_read_count = 0;
  int volume_list_count = 0;
  std::map<std::string, KeyValue> stale_entries;

 private:
  template <typename T>
  Task<Result<T>> CountRead(Task<Result<T>> read) {
    if (read_count_before_failure-- == 0) co_return MakeError(ErrorCode::kTimeout, "injected");
    co_return co_await read;
  }

  MemoryMetadataStore store_;
};

class ExportDirectoryTest : public testing::Test, public FakeCluster {
 protected:
  VolumeGrants StoreGrants(const std::vector<std::string>& clients) {
    VolumeRecord record{.id = kVolumeId, .name = kVolumeName, .allowed_clients = clients};
    record.snapshots.push_back({.name = "base"});
    const auto revision =
        metadata.Commit({.puts = {{MakeKey<VolumeRecord>(kVolumeId), EncodeRecord(record)},
                                  {MakeRevocationKey(kVolumeId), ""}}});
    return {revision.value(), clients};
  }

  Task<> RevokeAndStartManager() {
    co_await world.clock().SleepFor(5s);
    StoreGrants({});
    StartManager();
  }

  Task<> EndOutageAfter(Duration duration) {
    co_await world.clock().SleepFor(duration);
    metadata.SetFaults({});
  }

  Task<> WatchGrant() { std::ignore = co_await exports.FailWhenRevoked(kVolumeId, "alice", lease); }

  VirtualProcess process{world, "gateway:1"};
  FaultyStore store{metadata, process};
  std::unique_ptr<VolumeClient> client = MakeVolumeClient(process.runtime(), store);
  MemoryMetadataStore relayed_store{metadata, process};
  ExportDirectory exports{world.clock(), store, relayed_store, *client};
  GrantLease lease{world.clock(), /*is_required=*/true};
};

TEST_F(ExportDirectoryTest, HandshakeSurvivesTheFailureOfAnyRead) {
  StoreGrants({"alice"});
  for (int read_index = 0; store.read_count_before_failure < 0; ++read_index) {
    SCOPED_TRACE(read_index);
    world.RunFor(1s);
    store.read_count_before_failure = read_index;
    EXPECT_TRUE(world.RunToCompletion(exports.ListExports("alice")));
    EXPECT_TRUE(world.RunToCompletion(exports.ListContexts("share@base", "alice")));
    EXPECT_TRUE(world.RunToCompletion(exports.OpenExport("share@base", "alice", "client:1")));
  }
}

TEST_F(ExportDirectoryTest, HandshakeWaitsForTheMetadataStoreButNotForever) {
  StoreGrants({"alice"});
  metadata.SetFaults({.is_unavailable = true});
  EXPECT_TRUE(
      HasError(world.RunToCompletion(exports.OpenExport(kVolumeName, "alice", "client:1"), 25s),
               ErrorCode::kUnavailable));
  for (const ClientIdentity& identity : {ClientIdentity("alice"), ClientIdentity()}) {
    metadata.SetFaults({.is_unavailable = true});
    TaskScope scope;
    scope.Spawn(EndOutageAfter(15s));
    EXPECT_TRUE(world.RunToCompletion(exports.OpenExport(kVolumeName, identity, "client:1")));
  }
}

TEST_F(ExportDirectoryTest, OpenExportReadsItsVolumeAgainOnlyAfterARevocation) {
  StoreGrants({"alice"});
  TaskScope scope;
  scope.Spawn(WatchGrant());
  EXPECT_FALSE(world.RunUntil([&] { return lease.HasExpired(); }, 5min));
  EXPECT_EQ(store.volume_read_count, 1);
  StoreGrants({});
  world.RunFor(11s);
  EXPECT_TRUE(scope.empty());
}

TEST_F(ExportDirectoryTest, StaleDirectReadDoesNotCancelARelayedRevocation) {
  StoreGrants({"alice"});
  TaskScope scope;
  scope.Spawn(WatchGrant());
  world.RunFor(1min);
  for (const std::string& key : {MakeKey<VolumeRecord>(kVolumeId), MakeRevocationKey(kVolumeId)}) {
    store.stale_entries[key] = metadata.Get(key);
  }
  StoreGrants({});
  const int read_count = store.volume_read_count;
  ASSERT_TRUE(world.RunUntil([&] { return store.volume_read_count > read_count; }, 11s));
  store.stale_entries.clear();
  EXPECT_TRUE(world.RunUntil([&] { return scope.empty(); }, 11s));
}

TEST_F(ExportDirectoryTest, RevocationFailsAWaitingHandshake) {
  KillManager();
  TaskScope scope;
  scope.Spawn(RevokeAndStartManager());
  EXPECT_TRUE(HasError(world.RunToCompletion(exports.OpenExport(kVolumeName, "alice", "client:1")),
                       ErrorCode::kNotFound));
}

TEST_F(ExportDirectoryTest, WithoutTheMetadataStoreOnlyANewerRecordOfTheManagerRevokes) {
  applied_grants = StoreGrants({});
  StoreGrants({"alice"});
  const auto connection =
      world.RunToCompletion(exports.OpenExport(kVolumeName, "alice", "client:1")).value();
  metadata.SetFaults({.is_unavailable = true});
  TaskScope scope;
  scope.Spawn(WatchGrant());
  world.RunFor(5min);
  EXPECT_FALSE(scope.empty());
  applied_grants = StoreGrants({});
  world.RunFor(30s);
  EXPECT_TRUE(scope.empty());
}

TEST_F(ExportDirectoryTest, RecordThatAnotherHandshakeHasReadRevokesDuringAnOutage) {
  StoreGrants({"alice"});
  const auto connection =
      world.RunToCompletion(exports.OpenExport(kVolumeName, "alice", "client:1")).value();
  applied_grants = StoreGrants({});
  StoreGrants({"bob"});
  ASSERT_TRUE(world.RunToCompletion(exports.OpenExport(kVolumeName, "bob", "client:2")));
  metadata.SetFaults({.is_unavailable = true});
  TaskScope scope;
  scope.Spawn(WatchGrant());
  world.RunFor(30s);
  EXPECT_TRUE(scope.empty());
}

TEST_F(ExportDirectoryTest, ConcurrentListsShareAReadButNoGrant) {
  StoreGrants({"alice"});
  const auto expect_count = [&](std::string name, size_t expected_count) -> Task<> {
    EXPECT_EQ((co_await exports.ListExports(name)).value().size(), expected_count);
  };
  TaskScope scope;
  for (int index = 0; index < 20; ++index) {
    scope.Spawn(expect_count("alice", 2));
    scope.Spawn(expect_count("bob", 0));
  }
  ASSERT_TRUE(world.RunUntil([&] { return scope.empty(); }, 1min));
  EXPECT_LE(store.volume_list_count, 2);
}

TEST_F(ExportDirectoryTest, LeaseExpiresOnlyWithoutBothTheMetadataStoreAndTheManager) {
  applied_grants = StoreGrants({"alice"});
  const auto connection =
      world.RunToCompletion(exports.OpenExport(kVolumeName, "alice", "client:1")).value();
  metadata.SetFaults({.is_unavailable = true});
  TaskScope scope;
  scope.Spawn(WatchGrant());
  EXPECT_FALSE(world.RunUntil([&] { return lease.HasExpired(); }, 5min));
  KillManager();
  world.RunFor(GrantLease::kDuration);
  EXPECT_TRUE(lease.HasExpired());
  metadata.SetFaults({});
  EXPECT_TRUE(world.RunUntil([&] { return !lease.HasExpired(); }, 15s));
}

}  // namespace
}  // namespace spindown::nbd
