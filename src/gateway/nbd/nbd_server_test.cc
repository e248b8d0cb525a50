// The limits of the server, on virtual time. tests/nbd/ covers the protocol with real clients.

#include "gateway/nbd/nbd_server.h"

#include <gtest/gtest.h>

#include "gateway/nbd/protocol.h"
#include "gateway/testing/fake_cluster.h"
#include "gateway/testing/memory_listener.h"
#include "gateway/volume_client.h"

namespace spindown::nbd {
namespace {

class NbdServerTest : public testing::Test, public FakeCluster {
 protected:
  NbdServerTest() { scope.Spawn(ServeNbd({process.runtime(), store, config, listener})); }

  void SendBytes(MemoryConnection& connection, std::string_view bytes) {
    connection.to_server += bytes;
    connection.changed.NotifyAll();
    world.RunFor(100ms);
  }

  void SendRequest(MemoryConnection& connection, CommandType type, uint32_t length,
                   std::string_view data = {}) {
    SendBytes(connection, ConcatenateBytes(Request{.type = type, .length = length}).append(data));
  }

  // The requests cover consecutive ranges from offset 0.
  static std::string EncodeRequests(CommandType type, uint64_t request_count, uint32_t length) {
    std::string requests;
    for (uint64_t index = 0; index < request_count; ++index) {
      requests += ViewBytes(Request{.type = type, .offset = index * length, .length = length});
    }
    return requests;
  }

  std::shared_ptr<MemoryConnection> OpenExport(const std::string& encoded_options = {}) {
    const std::string name = kVolumeName;
    auto connection = listener.Connect();
    SendBytes(*connection,
              ConcatenateBytes(Uint32(kFixedNewstyleFlag)) + encoded_options +
                  ConcatenateBytes(OptionHeader{.type = kOptionExportName, .length = name.size()}) +
                  name);
    connection->to_client.clear();
    return connection;
  }

  Config config{.gateway = {.max_connection_count = 2,
                            .buffer_size = kMaxPayloadSize,
                            .connection_buffer_size = kMaxPayloadSize}};
  VirtualProcess process{world, "gateway:1"};
  MemoryMetadataStore store{metadata, process};
  MemoryListener listener;
  TaskScope scope;
};

TEST_F(NbdServerTest, ConnectionAboveTheLimitIsClosed) {
  const auto first = OpenExport();
  const auto second = OpenExport();
  EXPECT_TRUE(OpenExport()->is_closed_by_server);
  SendRequest(*first, kCommandDisconnect, 0);
  EXPECT_FALSE(OpenExport()->is_closed_by_server);
}

TEST_F(NbdServerTest, HandshakeTimesOutButIdleConnectionDoesNot) {
  const auto silent = listener.Connect();
  const auto idle = OpenExport();
  world.RunFor(1h);
  EXPECT_TRUE(silent->is_closed_by_server);
  EXPECT_FALSE(idle->is_closed_by_server);
}

TEST_F(NbdServerTest, BurstOfHandshakesOutlastsTheirTimeout) {
  config.gateway.max_connection_count = 100;
  KillManager();
  std::vector<std::shared_ptr<MemoryConnection>> connections(40);
  for (auto& connection : connections) connection = OpenExport();
  const auto silent = listener.Connect();
  world.RunFor(45s);
  StartManager();
  world.RunFor(5s);
  for (const auto& connection : connections) {
    EXPECT_FALSE(connection->is_closed_by_server);
    EXPECT_FALSE(connection->to_client.empty());
  }
  world.RunFor(30s);
  EXPECT_TRUE(silent->is_closed_by_server);
}

TEST_F(NbdServerTest, ConcurrentRequestsAreBounded) {
  read_delay = 10s;
  const auto connection = OpenExport();
  std::string requests;
  for (int index = 0; index < 1500; ++index) {
    requests += ViewBytes(Request{.type = kCommandRead, .length = kSectorSize});
  }
  SendBytes(*connection, requests);
  EXPECT_EQ(received_reads.size(), 1024);
  world.RunFor(30s);
  EXPECT_EQ(connection->to_client.size(), 1500 * (sizeof(SimpleReply) + kSectorSize));
}

TEST_F(NbdServerTest, WritePassesReadsThatWaitForABoot) {
  read_delay = 1min;
  const auto connection = OpenExport();
  SendBytes(*connection, EncodeRequests(kCommandRead, 2500, kSectorSize));
  SendRequest(*connection, kCommandTrim, kSectorSize);
  world.RunFor(3s);
  EXPECT_EQ(connection->to_client, ViewBytes(SimpleReply{}));
}

TEST_F(NbdServerTest, WaitingReadsAreBounded) {
  read_delay = 8s;
  const auto connection = OpenExport();
  SendBytes(*connection, EncodeRequests(kCommandRead, 5000, kSectorSize));
  world.RunFor(7s);
  EXPECT_EQ(received_reads.size(), 1024 + (kMaxPayloadSize / 4 / (4 * kKiB + kSectorSize)));
  world.RunFor(1min);
  EXPECT_EQ(connection->to_client.size(), 5000 * (sizeof(SimpleReply) + kSectorSize));
}

TEST_F(NbdServerTest, DisconnectWaitsForOutstandingRequests) {
  write_delay = 1s;
  const auto connection = OpenExport();
  SendRequest(*connection, kCommandTrim, kSectorSize);
  SendRequest(*connection, kCommandDisconnect, 0);
  ASSERT_TRUE(world.RunUntil([&] { return connection->is_closed_by_server; }));
  EXPECT_EQ(connection->to_client, ViewBytes(SimpleReply{}));
}

TEST_F(NbdServerTest, FullLogsYieldNoSpace) {
  write_error = ErrorCode::kNoSpace;
  const auto connection = OpenExport();
  SendRequest(*connection, kCommandWrite, kSectorSize, std::string(kSectorSize, 'a'));
  EXPECT_EQ(connection->to_client, ViewBytes(SimpleReply{.error = kErrorNoSpace}));
}

TEST_F(NbdServerTest, DisconnectExecutesUnreadRequestsAfterTheClientShutsDown) {
  constexpr uint64_t kRequestCount = 1500;
  write_delay = 2s;
  const auto connection = OpenExport();
  std::string requests;
  for (uint64_t index = 0; index < kRequestCount; ++index) {
    requests += ViewBytes(
        Request{.type = kCommandTrim, .offset = index * kSectorSize, .length = kSectorSize});
  }
  SendBytes(*connection, requests + ConcatenateBytes(Request{.type = kCommandDisconnect}));
  connection->is_closed_by_client = true;
  OpenExport();
  world.RunFor(1min);
  EXPECT_EQ(connection->to_client.size(), kRequestCount * sizeof(SimpleReply));
}

TEST_F(NbdServerTest, ReconnectingDiscardsUnreadWritesOfTheClosedConnection) {
  const auto abandoned = OpenExport();
  // Without a notification, as if the event loop had not yet polled this socket.
  abandoned->to_server = ViewBytes(Request{.type = kCommandTrim, .length = kSectorSize});
  abandoned->is_closed_by_client = true;
  SendRequest(*OpenExport(), kCommandWrite, kSectorSize, std::string(kSectorSize, 'a'));
  SendBytes(*abandoned, {});
  EXPECT_EQ(received_writes.size(), 1);
}

TEST_F(NbdServerTest, WriteAfterThatOfANewerConnectionClosesTheConnectionWithoutAReply) {
  const auto older = OpenExport();
  const auto newer = OpenExport();
  for (const auto& connection : {older, newer, older, newer}) {
    SendRequest(*connection, kCommandTrim, kSectorSize);
  }
  EXPECT_TRUE(older->is_closed_by_server);
  EXPECT_EQ(older->to_client, ConcatenateBytes(SimpleReply{}));
  EXPECT_EQ(newer->to_client, ConcatenateBytes(SimpleReply{}, SimpleReply{}));
}

TEST_F(NbdServerTest, WaitingReadsEndWhenTheirClientExits) {
  read_delay = 1h;
  const auto connection = OpenExport();
  for (int count = 0; count < 40; ++count) SendRequest(*connection, kCommandRead, kMiB);
  connection->is_closed_by_client = true;
  world.RunFor(2s);
  EXPECT_TRUE(connection->is_closed_by_server);
  received_reads.clear();
  world.RunFor(5min);
  EXPECT_TRUE(received_reads.empty());
}

TEST_F(NbdServerTest, DisconnectExecutesUnreadWritesAfterAReset) {
  constexpr uint64_t kRequestCount = 1500;
  write_delay = 2s;
  const auto connection = OpenExport();
  SendBytes(*connection, EncodeRequests(kCommandTrim, kRequestCount, kSectorSize) +
                             ConcatenateBytes(Request{.type = kCommandFlush, .length = 1},
                                              Request{.type = kCommandTrim, .length = kSectorSize},
                                              Request{.type = kCommandDisconnect}));
  connection->is_closed_by_client = connection->is_reset = true;
  world.RunFor(1min);
  EXPECT_EQ(received_writes.size(), kRequestCount + 1);
  EXPECT_TRUE(connection->is_closed_by_server);
}

TEST_F(NbdServerTest, ResetAfterDisconnectCancelsWaitingReadsButNoWrite) {
  read_delay = 1h;
  for (const uint64_t read_count : {1, 1500}) {
    const auto connection = OpenExport();
    SendBytes(*connection, EncodeRequests(kCommandRead, read_count, kSectorSize));
    SendRequest(*connection, kCommandTrim, kSectorSize);
    SendRequest(*connection, kCommandDisconnect, 0);
    connection->is_closed_by_client = true;
    world.RunFor(1min);
    EXPECT_FALSE(connection->is_closed_by_server);
    connection->is_reset = true;
    world.RunFor(3s);
    EXPECT_TRUE(connection->is_closed_by_server);
    EXPECT_EQ(std::exchange(received_writes, {}).size(), 1);
  }
}

TEST_F(NbdServerTest, SlowPipeliningReaderIsNotStalled) {
  constexpr uint64_t kRequestCount = 64;
  const auto connection = OpenExport();
  SendBytes(*connection, EncodeRequests(kCommandRead, kRequestCount, kMiB));
  uint64_t received_size = 0;
  for (uint64_t step = 0; step < 2 * kRequestCount && !connection->is_closed_by_server; ++step) {
    received_size += std::min<uint64_t>(connection->to_client.size(), kMiB);
    connection->to_client.erase(0, kMiB);
    connection->changed.NotifyAll();
    world.RunFor(1s);
  }
  EXPECT_EQ(received_size, kRequestCount * (sizeof(SimpleReply) + kMiB));
}

TEST_F(NbdServerTest, SlowWriterIsNotStalled) {
  const auto reader = OpenExport();
  const auto writer = OpenExport();
  SendRequest(*writer, kCommandWrite, kMaxPayloadSize);
  SendRequest(*reader, kCommandRead, kMiB);
  for (uint64_t size = 0; size < kMaxPayloadSize; size += kMiB) {
    SendBytes(*writer, std::string(kMiB, 'a'));
    world.RunFor(1s);
  }
  EXPECT_EQ(writer->to_client, ViewBytes(SimpleReply{}));
}

TEST_F(NbdServerTest, SentWriteOfAClosedConnectionHoldsItsMemoryUntilItIsResolved) {
  write_delay = 2s;
  const auto reader = OpenExport();
  const auto writer = OpenExport();
  SendRequest(*writer, kCommandWrite, kMaxPayloadSize, std::string(kMaxPayloadSize, 'a'));
  writer->is_closed_by_client = true;
  SendBytes(*writer, {});
  ASSERT_TRUE(writer->is_closed_by_server);
  SendBytes(*reader,
            ViewBytes(Request{.type = kCommandRead, .offset = kMaxPayloadSize, .length = kMiB}));
  EXPECT_TRUE(received_reads.empty());
  world.RunFor(3s);
  EXPECT_EQ(received_reads.size(), 1);
}

TEST_F(NbdServerTest, UnsentWriteOfAClosedConnectionReleasesItsDataButKeepsTheOrder) {
  VirtualProcess other_process(world, "gateway:2");
  const auto client = MakeVolumeClient(other_process.runtime(), store);
  auto connection = world.RunToCompletion(client->Open(kVolumeName)).value();
  write_delay = 2s;
  // An overlapping write waits in the gateway for a write that is split.
  const auto sent_write = connection->Write(0, Payload::FromZeros(2 * kMaxVolumeRequestSize));
  const BufferPtr buffer = Buffer::Allocate(kMiB);
  const auto unsent_write = connection->Write(0, Payload::FromBuffer(buffer, 0, kMiB));
  world.RunFor(100ms);

  connection = world.RunToCompletion(client->Open(kVolumeName)).value();
  world.RunFor(1ms);
  EXPECT_FALSE(buffer->is_shared());
  EXPECT_TRUE(unsent_write.is_ready());
  EXPECT_FALSE(sent_write.is_ready());
  EXPECT_TRUE(world.RunToCompletion(connection->Read({0, kSectorSize})));
  EXPECT_TRUE(sent_write.is_ready());
}

TEST_F(NbdServerTest, SmallRequestsContinueWhileTheSharedBufferIsExhausted) {
  constexpr uint64_t kRequestCount = 12;
  const auto stalled = OpenExport();
  const auto other = OpenExport();
  SendRequest(*stalled, kCommandWrite, kMaxPayloadSize);
  SendBytes(*other, EncodeRequests(kCommandRead, kRequestCount, 64 * kKiB));
  EXPECT_EQ(received_reads.size(), kRequestCount);
}

TEST_F(NbdServerTest, UnreadBlockStatusRepliesCountAgainstTheSharedBuffer) {
  const auto encode_string = [](std::string_view text) {
    return ConcatenateBytes(Uint32(text.size())).append(text);
  };
  const std::string query =
      encode_string(kVolumeName) + ConcatenateBytes(Uint32(1)) + encode_string(kAllocationContext);
  const auto connection = OpenExport(
      ConcatenateBytes(OptionHeader{.type = kOptionStructuredReply},
                       OptionHeader{.type = kOptionSetMetaContext, .length = query.size()}) +
      query);
  SendRequest(*connection, kCommandWrite, 2 * kMiB, std::string(2 * kMiB, 'a'));
  SendRequest(*connection, kCommandRead, 2 * kMiB);  // Fills the socket buffer.
  SendBytes(*connection, EncodeRequests(kCommandBlockStatus, 900, kSectorSize));
  world.RunFor(11s);
  EXPECT_TRUE(connection->is_closed_by_server);
}

class StalledClientTest : public NbdServerTest, public testing::WithParamInterface<CommandType> {};

TEST_P(StalledClientTest, DoesNotBlockOtherConnections) {
  const auto stalled = OpenExport();
  const auto other = OpenExport();
  SendRequest(*stalled, GetParam(), kMaxPayloadSize);
  SendRequest(*other, kCommandRead, kSectorSize);
  EXPECT_EQ(std::exchange(other->to_client, {}).size(), sizeof(SimpleReply) + kSectorSize);

  SendRequest(*other, kCommandRead, kMiB);
  EXPECT_TRUE(other->to_client.empty());
  world.RunFor(11s);
  EXPECT_TRUE(stalled->is_closed_by_server);
  EXPECT_EQ(other->to_client.size(), sizeof(SimpleReply) + kMiB);
}

INSTANTIATE_TEST_SUITE_P(Commands, StalledClientTest, testing::Values(kCommandRead, kCommandWrite));

}  // namespace
}  // namespace spindown::nbd
