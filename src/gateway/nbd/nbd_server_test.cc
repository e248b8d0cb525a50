// The limits of the server, on virtual time. tests/nbd/ covers the protocol with real clients.

#include "gateway/nbd/nbd_server.h"

#include <gtest/gtest.h>

#include "gateway/nbd/protocol.h"
#include "gateway/testing/fake_cluster.h"
#include "gateway/testing/memory_listener.h"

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

  std::shared_ptr<MemoryConnection> OpenExport() {
    const std::string name = kVolumeName;
    auto connection = listener.Connect();
    SendBytes(*connection,
              ConcatenateBytes(Uint32(kFixedNewstyleFlag),
                               OptionHeader{.type = kOptionExportName, .length = name.size()}) +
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
