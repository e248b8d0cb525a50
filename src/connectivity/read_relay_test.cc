#include "connectivity/read_relay.h"

#include <gmock/gmock.h>

#include <deque>

#include "metadata/batching_store.h"
#include "metadata/cluster_record.h"
#include "metadata/history_records.h"
#include "metadata/leader_record.h"
#include "metadata/memory/memory_metadata_store.h"
#include "metadata/records.h"
#include "rpc/rpc.h"

namespace spindown {
namespace {

constexpr const char* kControllerAddress = "controller:1";

// Reads `stale_server` until a confirmed read, as an etcd member can after a pause.
class StaleStore final : public MetadataStore {
 public:
  StaleStore(MemoryMetadataServer& server, VirtualProcess& process) : store_(server, process) {}

  Task<Result<KeyValue>> Get(std::string key) override {
    if (stale_server == nullptr) co_return co_await store_.Get(std::move(key));
    co_return stale_server->Get(key);
  }
  Task<Result<KeyValue>> GetConfirmed(std::string key) override {
    stale_server = nullptr;
    return store_.Get(std::move(key));
  }
  Task<Result<std::vector<KeyValue>>> List(std::string prefix) override {
    return store_.List(std::move(prefix));
  }
  Task<Result<Revision>> Commit(Transaction transaction) override {
    return store_.Commit(std::move(transaction));
  }

  MemoryMetadataServer* stale_server = nullptr;

 private:
  MemoryMetadataStore store_;
};

struct RelayProcess {
  RelayProcess(VirtualWorld& world, MemoryMetadataServer& server)
      : process(world, kControllerAddress), store(server, process) {
    rpc_server.RegisterTask<RelayReadRequest>(tasks,
                                              std::bind_front(&ReadRelay::HandleRequest, &relay));
  }

  VirtualProcess process;
  MemoryMetadataStore store;
  BatchingStore batches{store, process.runtime()};
  HistoryGuard guard{batches, process.clock()};
  ReadRelay relay{process.clock(), guard};
  RpcServer rpc_server{process.runtime().network};
  TaskScope tasks;
};

struct PollingProcess {
  PollingProcess(VirtualWorld& world, MemoryMetadataServer& server, size_t index)
      : process(world, fmt::format("gateway{}:1", index)), store(server, process) {}

  VirtualProcess process;
  StaleStore store;
  HistoryGuard guard{store, process.clock()};
  RelayedStore relayed{process.runtime(), guard, &guard};
};

class ReadRelayTest : public testing::Test {
 protected:
  ReadRelayTest() {
    PutValue(MakeKey<ClusterRecord>(""), EncodeRecord(ClusterRecord{.id = 9}));
    PutValue(MakeKey<LeaderRecord>(""),
             EncodeRecord(LeaderRecord{.term = 1, .address = kControllerAddress}));
    PutValue(kRenewalKey, "");
    PutValue("key", "old");
    AddGateway();
  }

  void PutValue(std::string key, std::string value) {
    ASSERT_TRUE(server.Commit({.puts = {{std::move(key), std::move(value)}}}));
  }
  // Its first read finds the controller.
  void AddGateway() {
    PollingProcess& gateway = gateways.emplace_back(world, server, gateways.size());
    ASSERT_TRUE(world.RunToCompletion(gateway.relayed.Get("key")));
    world.RunFor(1s);
  }
  Result<KeyValue> ReadKey() { return world.RunToCompletion(gateways.front().relayed.Get("key")); }
  Task<> PollKey(PollingProcess& gateway, Duration start_delay, std::string key) {
    co_await gateway.process.clock().SleepFor(start_delay);
    for (;; co_await gateway.process.clock().SleepFor(1s)) {
      EXPECT_TRUE(co_await gateway.relayed.Get(key));
      ++poll_count;
    }
  }

  VirtualWorld world;
  MemoryMetadataServer server{world};
  std::optional<RelayProcess> controller{std::in_place, world, server};
  std::deque<PollingProcess> gateways;
  uint64_t poll_count = 0;
};

TEST_F(ReadRelayTest, RequestRateDoesNotGrowWithTheProcessCount) {
  while (gateways.size() < 200) AddGateway();
  const uint64_t start_count = server.request_count();
  TaskScope polls;
  for (size_t index = 0; index < gateways.size(); ++index) {
    polls.Spawn(PollKey(gateways[index], index * 5ms, fmt::format("key{}", index)));
  }
  world.RunFor(10s);
  EXPECT_GT(poll_count, 1500);
  EXPECT_LE(server.request_count() - start_count, (10s / ReadRelay::kRoundInterval) + 1);
}

TEST_F(ReadRelayTest, ReadIncludesEachEarlierCommit) {
  for (const std::string value : {"first", "second", "third"}) {
    PutValue("key", value);
    EXPECT_EQ(ReadKey().value().value, value);
  }
}

TEST_F(ReadRelayTest, ReadIsDirectWithoutAControllerAndRelayedAfterItsReturn) {
  RelayedStore& relayed = gateways.front().relayed;
  controller.reset();
  EXPECT_EQ(ReadKey().value().value, "old");
  controller.emplace(world, server);
  world.RunFor(1min);
  EXPECT_FALSE(world.RunToCompletion(relayed.TryRelayedRead({"key"})));
  world.RunFor(1s);
  EXPECT_TRUE(world.RunToCompletion(relayed.TryRelayedRead({"key"})));
}

// The gateway knows the lost renewal only from a relayed read, and the new controller not at all.
TEST_F(ReadRelayTest, RestartedControllerDoesNotHideARollback) {
  const MemoryMetadataServer::Contents snapshot = server.CopyContents();
  PutValue("key", "new");
  PutValue(kRenewalKey, "");
  EXPECT_EQ(ReadKey().value().value, "new");
  server.ReplaceContents(snapshot);
  controller.emplace(world, server);
  EXPECT_TRUE(HasError(ReadKey(), ErrorCode::kUnavailable));
  EXPECT_TRUE(gateways.front().guard.has_ended());
}

TEST_F(ReadRelayTest, StaleDirectReadAfterARelayedReadIsNoRollback) {
  VirtualWorld other_world;
  MemoryMetadataServer stale_server(other_world);
  stale_server.ReplaceContents(server.CopyContents());
  PutValue("key", "new");
  PutValue(kRenewalKey, "");
  ASSERT_TRUE(ReadKey());
  gateways.front().store.stale_server = &stale_server;
  EXPECT_EQ(world.RunToCompletion(gateways.front().guard.Get("key")).value().value, "new");
}

}  // namespace
}  // namespace spindown
