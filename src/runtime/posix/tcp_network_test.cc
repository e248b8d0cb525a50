#include "runtime/posix/tcp_network.h"

#include <gtest/gtest.h>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "rpc/rpc.h"
#include "runtime/posix/testing/fixtures.h"

namespace spindown {
namespace {

enum class Transport { kLocal, kTcp, kTls };
enum class Action { kEcho, kFail, kDrop, kDefer, kRespondOversized };

struct TestRequest {
  static constexpr Method kMethod = Method::kTest;
  using Response = Payload;

  Action action = Action::kEcho;
  Payload data;
};

struct TestServer {
  TestServer(EventLoop& loop, std::optional<TlsContext> tls, std::string_view address)
      : network(loop, std::move(tls)) {
    SPINDOWN_CHECK(network.Listen(address, ""));
    dispatcher.RegisterCallback<TestRequest>(std::bind_front(&TestServer::HandleRequest, this));
  }

  void HandleRequest(TestRequest request, Reply<Payload> reply) {
    ++request_count;
    if (request.action == Action::kEcho) reply.Send(std::move(request.data));
    if (request.action == Action::kFail) reply.Send(MakeError(ErrorCode::kFenced, "epoch 7"));
    if (request.action == Action::kRespondOversized) reply.Send(Payload::FromZeros(kGiB));
    if (request.action == Action::kDefer) deferred_replies.push_back(std::move(reply));
  }

  TcpNetwork network;
  RpcServer dispatcher{network};
  std::vector<Reply<Payload>> deferred_replies;
  int request_count = 0;
};

class TcpNetworkTest : public testing::TestWithParam<Transport> {
 protected:
  TcpNetworkTest() {
    if (GetParam() == Transport::kTls) {
      tls = TlsContext::Load(authority.emplace().IssueMemberCertificate("n01")).value();
    }
    address = server.emplace(loop, tls, "127.0.0.1:0").network.GetLocalAddress();
    client.emplace(loop, tls);
  }

  PendingCall<Payload> SendRequest(TestRequest request, CallTimeout timeout = 1min) {
    Network& network = GetParam() == Transport::kLocal ? server->network : *client;
    return CallPeer(network, network.ResolvePeer(address), std::move(request), timeout);
  }
  Result<Payload> CallServer(TestRequest request = {}, Duration timeout = 1min) {
    return WaitForResult(loop, SendRequest(std::move(request), timeout));
  }

  EventLoop loop;
  std::optional<TestCertificateAuthority> authority;
  std::optional<TlsContext> tls;
  std::optional<TestServer> server;
  std::string address;
  std::optional<TcpNetwork> client;
};

INSTANTIATE_TEST_SUITE_P(All, TcpNetworkTest,
                         testing::Values(Transport::kLocal, Transport::kTcp, Transport::kTls));

TEST_P(TcpNetworkTest, PipelinedCallsGetTheirOwnResponses) {
  std::vector<std::pair<Payload, PendingCall<Payload>>> calls;
  for (uint64_t index = 0; index < 300; ++index) {
    Payload data = Payload::FromBytes(GenerateRandomBytes(index * index, index));
    data.Append(Payload::FromZeros(index));
    calls.emplace_back(data, SendRequest({.data = data}));
  }
  EXPECT_EQ(server->request_count, 0) << "a handler ran inline";
  for (const auto& [data, call] : calls) {
    EXPECT_EQ(WaitForResult(loop, call).value().ToString(), data.ToString());
  }
}

TEST_P(TcpNetworkTest, ErrorKeepsCodeAndMessage) {
  const Result<Payload> response = CallServer({Action::kFail});
  ASSERT_TRUE(HasError(response, ErrorCode::kFenced));
  EXPECT_EQ(response.error().message, "epoch 7");
}

TEST_P(TcpNetworkTest, DroppedOrUnservedRequestIsUnavailable) {
  EXPECT_TRUE(HasError(CallServer({Action::kDrop}), ErrorCode::kUnavailable));
  server->network.SetHandler(nullptr);
  EXPECT_TRUE(HasError(CallServer(), ErrorCode::kUnavailable));
}

TEST_P(TcpNetworkTest, ResponseAfterTimeoutIsIgnored) {
  ASSERT_TRUE(CallServer());
  EXPECT_TRUE(HasError(CallServer({Action::kDefer}, 1ms), ErrorCode::kTimeout));
  ASSERT_TRUE(CallServer());
  server->deferred_replies.at(0).Send(Payload::FromBytes("late"));
  EXPECT_TRUE(CallServer().value().empty());
}

TEST_P(TcpNetworkTest, SilenceTimeoutDoesNotExpireWhileThePeerAnswersPings) {
  const auto call = SendRequest({Action::kDefer}, MakeSilenceTimeout(2s));
  EXPECT_TRUE(HasError(CallServer({Action::kDefer}, 3s), ErrorCode::kTimeout));
  server->deferred_replies.at(0).Send(Payload::FromBytes("late"));
  EXPECT_EQ(WaitForResult(loop, call).value().ToString(), "late");
}

using RemoteCallTest = TcpNetworkTest;
INSTANTIATE_TEST_SUITE_P(All, RemoteCallTest, testing::Values(Transport::kTcp, Transport::kTls));

TEST_P(RemoteCallTest, SilenceTimeoutExpiresIfThePeerDoesNotRun) {
  EventLoop stopped_loop;
  const TestServer stopped_server(stopped_loop, tls, "127.0.0.1:0");
  address = stopped_server.network.GetLocalAddress();
  EXPECT_TRUE(HasError(WaitForResult(loop, SendRequest({}, MakeSilenceTimeout(100ms))),
                       ErrorCode::kTimeout));
}

TEST_P(RemoteCallTest, PeerThatOnlyReadsALongSendQueueIsNotSilent) {
  constexpr int kRequestCount = 16;
  for (int count = 0; count < kRequestCount; ++count) {
    SendRequest({Action::kDefer, Payload::FromBytes(std::string(kMiB, 'a'))});
  }
  const auto await_response = [&]() -> Task<bool> {
    const PeerId peer = client->ResolvePeer(address);
    for (int count = 0; count < 2000; ++count) {
      if (client->GetPeerStatus(peer).silence != Duration::max()) co_return true;
      co_await loop.clock().SleepFor(10ms);
    }
    co_return false;
  };
  EXPECT_TRUE(loop.Run(await_response()));
}

// Linux drops the connection attempts that exceed the backlog, as a partition does.
TEST_P(RemoteCallTest, UnansweredConnectionAttemptIsATimeoutAndNotARefusal) {
  using boost::asio::ip::tcp;
  boost::asio::io_context context;
  tcp::acceptor acceptor(context, {boost::asio::ip::address_v4::loopback(), 0});
  acceptor.listen(0);
  tcp::socket queued_socket(context);
  queued_socket.connect(acceptor.local_endpoint());
  address = fmt::format("127.0.0.1:{}", acceptor.local_endpoint().port());
  EXPECT_TRUE(HasError(CallServer(), ErrorCode::kTimeout));
}

TEST_P(RemoteCallTest, CallsFailUntilServerRestarts) {
  const PendingCall<Payload> deferred = SendRequest({Action::kDefer});
  ASSERT_TRUE(CallServer());
  server.reset();
  EXPECT_TRUE(HasError(WaitForResult(loop, deferred), ErrorCode::kUnavailable));
  EXPECT_TRUE(HasError(CallServer(), ErrorCode::kUnavailable));
  server.emplace(loop, tls, address);
  EXPECT_TRUE(CallServer());
}

TEST_P(RemoteCallTest, ResponseToDisconnectedClientIsDropped) {
  SendRequest({Action::kDefer});
  ASSERT_TRUE(CallServer());
  client.emplace(loop, tls);
  ASSERT_TRUE(CallServer());
  server->deferred_replies.at(0).Send(Payload::FromBytes("late"));
  EXPECT_TRUE(CallServer().value().empty());
}

TEST_P(RemoteCallTest, OversizedMessageFailsOnlyItsCall) {
  EXPECT_TRUE(HasError(CallServer({.data = Payload::FromZeros(kMaxMessageSize)}),
                       ErrorCode::kLimitExceeded));
  EXPECT_TRUE(HasError(CallServer({Action::kRespondOversized}), ErrorCode::kLimitExceeded));
  EXPECT_TRUE(CallServer({.data = Payload::FromZeros(kMaxMessageSize - kKiB)}));
}

using TlsCallTest = TcpNetworkTest;
INSTANTIATE_TEST_SUITE_P(All, TlsCallTest, testing::Values(Transport::kTls));

TEST_P(TlsCallTest, OnlyMembersAreServed) {
  client.emplace(loop, TlsContext::Load(authority->IssueCertificate("tenant")).value());
  EXPECT_TRUE(HasError(CallServer(), ErrorCode::kUnavailable));
  client.emplace(loop, std::nullopt);
  EXPECT_TRUE(HasError(CallServer(), ErrorCode::kUnavailable));
  EXPECT_EQ(server->request_count, 0);
}

}  // namespace
}  // namespace spindown
