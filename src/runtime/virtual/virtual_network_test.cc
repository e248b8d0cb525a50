#include "runtime/virtual/virtual_network.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <optional>
#include <vector>

#include "base/histogram.h"
#include "rpc/rpc.h"
#include "runtime/virtual/virtual_process.h"

namespace spindown {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct EchoRequest {
  static constexpr Method kMethod = Method::kTest;
  using Response = int;

  int value = 0;
  Duration service_time{};
  Payload data;

  uint64_t GetDataSize() const { return data.size(); }
};

struct EchoServer {
  explicit EchoServer(VirtualWorld& world) : process(world, "server:1") {
    server.RegisterTask<EchoRequest>(
        scope, [this](EchoRequest request) { return HandleEcho(std::move(request)); });
  }

  Task<Result<int>> HandleEcho(EchoRequest request) {
    received_values.push_back(request.value);
    co_await process.clock().SleepFor(request.service_time);
    co_return request.value;
  }

  VirtualProcess process;
  RpcServer server{process.network()};
  std::vector<int> received_values;
  TaskScope scope;
};

struct EchoCluster {
  explicit EchoCluster(uint64_t seed = 1, LinkModel link = {})
      : world(seed, kVirtualCalendarOrigin, link) {}

  PendingCall<int> SendRequest(EchoRequest request, Duration timeout = 1s) {
    Network& network = client.network();
    return CallPeer(network, network.ResolvePeer("server:1"), std::move(request), timeout);
  }
  Duration GetElapsedTime() { return world.clock().GetTime().time_since_epoch(); }

  VirtualWorld world;
  VirtualProcess client{world, "client:1"};
  std::optional<EchoServer> server{std::in_place, world};
};

class VirtualNetworkTest : public testing::Test, public EchoCluster {};

TEST(LogNormalNetworkTest, RoundTripsHaveTheConfiguredPercentiles) {
  EchoCluster cluster(1, {.round_trip_time = 1ms, .round_trip_p99 = 5ms});
  LatencyHistogram round_trips;
  while (round_trips.count() < 20'000) {
    const Duration start_time = cluster.GetElapsedTime();
    ASSERT_TRUE(cluster.world.RunToCompletion(cluster.SendRequest({})));
    round_trips.Record(cluster.GetElapsedTime() - start_time);
  }
  EXPECT_NEAR(round_trips.GetPercentile(50) / 1.0ms, 1, 0.03);
  EXPECT_NEAR(round_trips.GetPercentile(99) / 1.0ms, 5, 0.3);
}

TEST(LogNormalNetworkTest, LinkDeliversInOrder) {
  EchoCluster cluster(1, {.round_trip_time = 1ms, .round_trip_p99 = 5ms});
  for (int value = 0; value < 100; ++value) cluster.SendRequest({.value = value});
  cluster.world.RunFor(1s);
  EXPECT_EQ(cluster.server->received_values.size(), 100);
  EXPECT_TRUE(std::ranges::is_sorted(cluster.server->received_values));
}

TEST_F(VirtualNetworkTest, SmallCallTakesOneRoundTrip) {
  EXPECT_EQ(world.RunToCompletion(SendRequest({.value = 7})), 7);
  EXPECT_NEAR(ToSeconds(GetElapsedTime()), 200e-6, 1e-6);
}

TEST_F(VirtualNetworkTest, SmallRequestQueuesBehindLargeRequest) {
  SendRequest({.value = 1, .data = Payload::FromZeros(12'500'000)});
  EXPECT_EQ(world.RunToCompletion(SendRequest({.value = 2})), 2);
  EXPECT_NEAR(ToSeconds(GetElapsedTime()), 10.2e-3, 1e-6);
  EXPECT_THAT(server->received_values, ElementsAre(1, 2));
}

TEST_F(VirtualNetworkTest, KilledProcessResetsAndRefusesConnections) {
  const PendingCall<int> call = SendRequest({.service_time = 1h});
  world.RunFor(1ms);
  server.reset();
  EXPECT_TRUE(HasError(world.RunToCompletion(call), ErrorCode::kUnavailable));
  EXPECT_TRUE(HasError(world.RunToCompletion(SendRequest({})), ErrorCode::kUnavailable));
  EXPECT_LT(GetElapsedTime(), 2ms);
}

TEST_F(VirtualNetworkTest, HostWithoutPowerIsSilentUntilRestart) {
  const PendingCall<int> call = SendRequest({.service_time = 1h});
  world.RunFor(1ms);
  server->process.CutPower();
  server.reset();
  EXPECT_TRUE(HasError(world.RunToCompletion(call), ErrorCode::kTimeout));
  server.emplace(world);
  EXPECT_EQ(world.RunToCompletion(SendRequest({.value = 3})), 3);
}

TEST_F(VirtualNetworkTest, ShortTimeoutAfterLongTimeoutExpiresOnTime) {
  world.fabric().Isolate("server:1");
  const PendingCall<int> long_call = SendRequest({}, 10s);
  EXPECT_TRUE(HasError(world.RunToCompletion(SendRequest({}, 100ms)), ErrorCode::kTimeout));
  EXPECT_EQ(GetElapsedTime(), 100ms);
  EXPECT_TRUE(HasError(world.RunToCompletion(long_call), ErrorCode::kTimeout));
  EXPECT_EQ(GetElapsedTime(), 10s);
}

TEST_F(VirtualNetworkTest, OneWayPartitionDropsOnlyTheResponse) {
  world.fabric().PartitionOneWay("server:1", "client:1");
  EXPECT_TRUE(HasError(world.RunToCompletion(SendRequest({.value = 1})), ErrorCode::kTimeout));
  EXPECT_THAT(server->received_values, ElementsAre(1));
  world.fabric().Reconnect("client:1");
  EXPECT_EQ(world.RunToCompletion(SendRequest({.value = 2})), 2);
}

TEST_F(VirtualNetworkTest, PausedProcessReceivesExpiredRequestsInOrderAfterResume) {
  server->process.Pause();
  SendRequest({.value = 1});
  EXPECT_TRUE(HasError(world.RunToCompletion(SendRequest({.value = 2})), ErrorCode::kTimeout));
  EXPECT_THAT(server->received_values, IsEmpty());
  server->process.Resume();
  world.RunFor(0s);
  EXPECT_THAT(server->received_values, ElementsAre(1, 2));
}

std::vector<int> ReceiveUnderFaults(uint64_t seed, const NetworkFaults& faults) {
  EchoCluster cluster(seed);
  cluster.world.fabric().SetFaults(faults);
  for (int value = 0; value < 100; ++value) cluster.SendRequest({.value = value});
  cluster.world.RunFor(1s);
  return cluster.server->received_values;
}

TEST(NetworkFaultsTest, RequestsAreLostDuplicatedAndReordered) {
  EXPECT_LT(ReceiveUnderFaults(1, {.loss_probability = 0.3}).size(), 90);
  EXPECT_GT(ReceiveUnderFaults(1, {.duplication_probability = 0.3}).size(), 110);
  EXPECT_FALSE(std::ranges::is_sorted(ReceiveUnderFaults(1, {.delay_probability = 0.3})));
}

TEST(NetworkFaultsTest, SeedDeterminesTheExecution) {
  const NetworkFaults faults{.loss_probability = 0.2, .delay_probability = 0.2};
  EXPECT_EQ(ReceiveUnderFaults(1, faults), ReceiveUnderFaults(1, faults));
  EXPECT_NE(ReceiveUnderFaults(1, faults), ReceiveUnderFaults(2, faults));
}

}  // namespace
}  // namespace spindown
