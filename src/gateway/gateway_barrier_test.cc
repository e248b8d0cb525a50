#include "gateway/gateway_barrier.h"

#include <gtest/gtest.h>

#include "gateway/testing/fake_cluster.h"
#include "gateway/volume_client.h"
#include "rpc/epoch_fence.h"

namespace spindown {
namespace {

constexpr BootId kBootId = 1;
constexpr Duration kRoundTrip = LinkModel().round_trip_time;

struct LogNode {
  LogNode(VirtualWorld& world, NodeId id)
      : member{id, kBootId, fmt::format("logger:{}", id)},
        process(world, member.address),
        fence(kBootId, id) {
    server.RegisterCallback<ConfirmEpochsRequest>(
        [this](const ConfirmEpochsRequest& request, Reply<ConfirmEpochsResponse> reply) {
          ++request_count;
          reply.Send(fence.ConfirmEpochs(request));
        });
  }

  BarrierMember member;
  VirtualProcess process;
  EpochFence fence;
  RpcServer server{process.network()};
  size_t request_count = 0;
};

class GatewayBarrierTest : public testing::Test, public FakeCluster {
 protected:
  GatewayBarrierTest() {
    open_stream = {1, {first.member, second.member}};
    MeasureRead();  // Its response proposes the stream.
  }

  Duration MeasureRead() {
    const TimePoint start_time = world.clock().GetTime();
    EXPECT_TRUE(world.RunToCompletion(connection->Read({0, kSectorSize})));
    return world.clock().GetTime() - start_time;
  }
  Future<Result<>> ConfirmEpoch(VolumeEpoch volume, BootId second_boot_id = kBootId) {
    const EpochConfirmer::Pair pair{
        {{confirmer.ResolvePeer(first.member.address), 1, kBootId},
         {confirmer.ResolvePeer(second.member.address), 2, second_boot_id}}};
    return confirmer.ConfirmEpoch(pair, volume, 1s);
  }

  LogNode first{world, 1};
  LogNode second{world, 2};
  VirtualProcess process{world, "gateway:1"};
  EpochConfirmer confirmer{process.runtime()};
  MemoryMetadataStore store{metadata, process};
  std::unique_ptr<VolumeClient> client = MakeVolumeClient(process.runtime(), store);
  std::unique_ptr<VolumeConnection> connection =
      world.RunToCompletion(client->Open(kVolumeName)).value();
};

TEST_F(GatewayBarrierTest, ReadAndBarrierTakeOneRoundTripTogether) {
  EXPECT_LT(MeasureRead(), 1.1 * kRoundTrip);
  EXPECT_EQ(first.request_count, 1);
  EXPECT_EQ(second.request_count, 1);
}

TEST_F(GatewayBarrierTest, DataIsDiscardedIfOneMemberKnowsALaterEpoch) {
  read_delay = 1ms;
  second.fence.RaiseEpoch(kVolumeId, 2);
  TaskScope scope;
  scope.Spawn([](GatewayBarrierTest& test) -> Task<> {
    co_await test.world.clock().SleepFor(500us);
    test.StartManager();
  }(*this));
  received_reads.clear();
  MeasureRead();
  EXPECT_EQ(received_reads.size(), 2);
}

TEST_F(GatewayBarrierTest, UnreachableMemberDelaysOnlyOneReadBriefly) {
  world.fabric().Partition("gateway:1", second.member.address);
  const Duration first_latency = MeasureRead();
  EXPECT_GT(first_latency, 2 * kRoundTrip);
  EXPECT_LT(first_latency, 5ms);
  EXPECT_LT(MeasureRead(), 1.1 * kRoundTrip);
  EXPECT_EQ(first.request_count, 1);

  world.fabric().HealPartitions();
  world.RunFor(5s);
  MeasureRead();
  EXPECT_EQ(second.request_count, 1);
}

TEST_F(GatewayBarrierTest, StreamOfAnEarlierEpochIsNotUsed) {
  StartManager();
  MeasureRead();
  EXPECT_EQ(first.request_count, 1) << "only the attempt in the first epoch has a round";
}

TEST_F(GatewayBarrierTest, VolumesShareARoundButNotItsResult) {
  second.fence.RaiseEpoch(2, 6);
  const std::array results = {ConfirmEpoch({3, 5}), ConfirmEpoch({2, 5}), ConfirmEpoch({2, 6})};
  world.RunFor(1ms);
  EXPECT_EQ(second.request_count, 1);
  EXPECT_TRUE(results[0].PeekValue());
  EXPECT_TRUE(HasError(results[1].PeekValue(), ErrorCode::kFenced));
  EXPECT_TRUE(results[2].PeekValue());
}

TEST_F(GatewayBarrierTest, RoundInFlightServesNoLaterRequest) {
  const Future<Result<>> earlier = ConfirmEpoch({2, 5});
  world.RunFor(kRoundTrip * 3 / 4);
  first.fence.RaiseEpoch(2, 6);
  const Future<Result<>> later = ConfirmEpoch({2, 5});
  world.RunFor(kRoundTrip * 11 / 10);
  ASSERT_TRUE(later.is_ready()) << "the second round does not wait for the first";
  EXPECT_TRUE(earlier.PeekValue());
  EXPECT_TRUE(HasError(later.PeekValue(), ErrorCode::kFenced));
}

TEST_F(GatewayBarrierTest, RestartedMemberConfirmsNothing) {
  EXPECT_TRUE(
      HasError(world.RunToCompletion(ConfirmEpoch({2, 5}, kBootId - 1)), ErrorCode::kWrongBoot));
}

TEST_F(GatewayBarrierTest, HighRateNeedsTwoRoundsForEachRoundTrip) {
  for (VolumeId volume = 0; volume < 1000; ++volume) {
    ConfirmEpoch({volume, 1});
    world.RunFor(kRoundTrip / 100);
  }
  world.RunFor(1s);
  EXPECT_LE(first.request_count, 23);
}

}  // namespace
}  // namespace spindown
