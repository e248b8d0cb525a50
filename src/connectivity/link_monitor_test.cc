#include "connectivity/link_monitor.h"

#include <gtest/gtest.h>

#include "metadata/memory/memory_metadata_store.h"
#include "rpc/rpc.h"
#include "rpc/volume_messages.h"

namespace spindown {
namespace {

TEST(LinkMonitorTest, UnansweredCallDirectlyAfterAnAnsweredOneMakesItsPeerASuspect) {
  VirtualWorld world;
  VirtualProcess node(world, "node:1");
  RpcServer server(node.network());
  server.RegisterCallback<WriteVolumeRequest>(
      [](const WriteVolumeRequest& /*request*/, auto reply) { reply.Send(WriteVolumeResponse()); });
  VirtualProcess gateway(world, "gateway:1");
  SamplingNetwork network(gateway.network());
  const PeerId peer = network.ResolvePeer("node:1");
  ASSERT_TRUE(world.RunToCompletion(CallPeer(network, peer, WriteVolumeRequest(), 1min)));
  world.fabric().Partition("gateway:1", "node:1");
  CallPeer(network, peer, WriteVolumeRequest(), 1min);
  EXPECT_TRUE(network.TakeSuspectedAddresses().empty());
  EXPECT_EQ(network.TakeSuspectedAddresses(), std::vector<std::string>{"node:1"});
}

TEST(LinkMonitorTest, PeerBehindALongSendQueueIsReportedOnlyOnceItIsSilent) {
  VirtualWorld world;
  MemoryMetadataServer metadata(world);
  VirtualProcess node(world, "node:1");
  RpcServer server(node.network());
  server.RegisterCallback<WriteVolumeRequest>(
      [](const WriteVolumeRequest& /*request*/, auto reply) { reply.Send(WriteVolumeResponse()); });
  server.RegisterCallback<GetAllocationRequest>(
      [](const GetAllocationRequest& /*request*/, auto reply) {
        reply.Send(GetAllocationResponse());
      });
  VirtualProcess gateway(world, "gateway:1");
  MemoryMetadataStore store(metadata, gateway);
  int report_count = 0;
  const auto describe_sender = [&] {
    ++report_count;
    return ReportLinksRequest();
  };
  LinkMonitor monitor(
      {.runtime = gateway.runtime(), .metadata = store, .describe_sender = describe_sender});
  Network& network = monitor.runtime().network;
  const auto send_write = [&] {
    return CallPeer(network, network.ResolvePeer("node:1"),
                    WriteVolumeRequest{.data = Payload::FromZeros(kMiB)}, MakeSilenceTimeout(2s));
  };

  // These occupy the link for 25 s.
  for (int count = 0; count < 30'000; ++count) send_write();
  world.RunFor(1s);
  EXPECT_TRUE(world.RunToCompletion(send_write()));
  EXPECT_EQ(report_count, 0);

  world.RunFor(5s);
  world.fabric().Partition("gateway:1", "node:1");
  EXPECT_TRUE(HasError(world.RunToCompletion(send_write()), ErrorCode::kTimeout));
  world.RunFor(1s);
  EXPECT_GT(report_count, 0);
}

// Never answers a read of the key that a LinkMonitor probes, as if that read were last in a queue.
class CongestedStore final : public MetadataStore {
 public:
  Task<Result<KeyValue>> Get(std::string /*key*/) override {
    co_return MakeError(ErrorCode::kUnavailable, "overloaded");
  }
  Task<Result<std::vector<KeyValue>>> List(std::string /*prefix*/) override { co_return {}; }
  Task<Result<Revision>> Commit(Transaction /*transaction*/) override { co_return 1; }
};

class LinkReportTest : public testing::Test {
 protected:
  VirtualWorld world;
  VirtualProcess process{world, "node:1"};
  CongestedStore store;
  int report_count = 0;
  LinkMonitor monitor{{.runtime = process.runtime(), .metadata = store, .describe_sender = [this] {
                         ++report_count;
                         return ReportLinksRequest();
                       }}};
};

TEST_F(LinkReportTest, StoreThatAnswersOtherOperationsIsNotReported) {
  for (int count = 0; count < 50; ++count) {
    EXPECT_FALSE(world.RunToCompletion(monitor.metadata().Get("key")));
    EXPECT_TRUE(world.RunToCompletion(monitor.metadata().Commit({})));
    world.RunFor(400ms);
  }
  EXPECT_EQ(report_count, 0);
  world.RunFor(2s);
  EXPECT_GT(report_count, 0);
}

TEST_F(LinkReportTest, ProcessThatIsShortOfCpuTimeReportsNothing) {
  monitor.StartProbing("peer:1");
  for (int count = 0; count < 20; ++count) {
    process.Pause();
    world.RunFor(1s);
    process.Resume();
    world.RunFor(1ms);
  }
  EXPECT_EQ(report_count, 0);
  world.RunFor(2s);
  EXPECT_GT(report_count, 0);
}

}  // namespace
}  // namespace spindown
