#include <gtest/gtest.h>

#include <semaphore>

#include "runtime/posix/testing/fixtures.h"
#include "runtime/posix/worker_pool.h"

namespace spindown {
namespace {

class TcpStreamTest : public testing::Test {
 protected:
  // Exceeds the socket buffers, and mixes copied, referenced and zero segments.
  void CheckLargeTransfer() {
    std::string expected;
    for (uint64_t index = 0; index < 600; ++index) {
      const std::string bytes = GenerateRandomBytes(index * 23, index);
      streams.client->Send(bytes);
      streams.client->Send(Payload::FromZeros(index));
      streams.client->Send(Payload::FromBytes(bytes));
      expected.append(bytes).append(index, '\0').append(bytes);
    }
    EXPECT_EQ(streams.client->GetQueuedSize(), expected.size());
    std::string received = ReadAtServer(7).value();
    received += ReadAtServer(expected.size() - 7).value();
    EXPECT_TRUE(received == expected);
  }

  Result<std::string> ReadAtServer(uint64_t length) {
    const Result<Payload> payload = loop.Run(streams.server->ReadPayload(length));
    if (!payload) return ForwardError(payload);
    return payload->ToString();
  }

  void CheckInputSurvivesSendError() {
    streams.client->Send("last");
    ASSERT_TRUE(loop.Run(streams.client->Flush(0)));
    streams.client.reset();
    streams.server->Send(Payload::FromZeros(kGiB));
    EXPECT_TRUE(HasError(loop.Run(streams.server->Flush(0)), ErrorCode::kUnavailable));
    EXPECT_FALSE(streams.server->CanSend());
    EXPECT_EQ(ReadAtServer(4).value_or("error"), "last");
    EXPECT_TRUE(HasError(ReadAtServer(1), ErrorCode::kUnavailable));
  }

  EventLoop loop;
  StreamPair streams{loop};
};

TEST_F(TcpStreamTest, LargeTransferArrivesIntact) { CheckLargeTransfer(); }

TEST_F(TcpStreamTest, BytesBeforeEndOfInputAreDelivered) {
  streams.client->Send("last");
  ASSERT_TRUE(loop.Run(streams.client->Flush(0)));
  streams.client.reset();
  EXPECT_EQ(ReadAtServer(3).value(), "las");
  EXPECT_TRUE(HasError(ReadAtServer(2), ErrorCode::kUnavailable));
  EXPECT_FALSE(streams.server->IsOpen());
}

TEST_F(TcpStreamTest, InputSurvivesSendError) { CheckInputSurvivesSendError(); }

TEST_F(TcpStreamTest, DeadlineFailsPendingAndLaterReads) {
  streams.server->SetDeadline(loop.clock().GetTime() + 1ms);
  EXPECT_TRUE(HasError(ReadAtServer(1), ErrorCode::kTimeout));
  EXPECT_TRUE(HasError(ReadAtServer(1), ErrorCode::kTimeout));
}

TEST_F(TcpStreamTest, FlushBlocksWhilePeerDoesNotRead) {
  streams.client->Send(Payload::FromZeros(kGiB));
  streams.client->SetDeadline(loop.clock().GetTime() + 20ms);
  EXPECT_TRUE(HasError(loop.Run(streams.client->Flush(kMiB)), ErrorCode::kTimeout));
  EXPECT_EQ(streams.client->GetQueuedSize(), 0U);
}

TEST_F(TcpStreamTest, CancelledReadLeavesStreamUsable) {
  const auto read_payload = [&]() -> Task<> { co_await streams.server->ReadPayload(kMiB); };
  TaskScope().Spawn(read_payload());
  streams.client->Send("data");
  EXPECT_EQ(ReadAtServer(4).value(), "data");
}

TEST_F(TcpStreamTest, BoundPortIsReported) {
  const auto listener = ListenTcp(loop, "127.0.0.1:0").value();
  EXPECT_TRUE(HasError(ListenTcp(loop, listener->GetLocalAddress()), ErrorCode::kUnavailable));
}

TEST_F(TcpStreamTest, BacklogDoesNotStarveAnAcceptedConnection) {
  const auto listener = ListenTcp(loop, "127.0.0.1:0").value();
  std::vector<std::unique_ptr<ByteStream>> clients(100);
  for (auto& client : clients) {
    client = loop.Run(ConnectTcp(loop, listener->GetLocalAddress(), 1min)).value();
  }
  streams.client->Send("data");
  ASSERT_TRUE(loop.Run(streams.client->Flush(0)));
  size_t accepted_count = 0;
  const auto accept_connections = [&]() -> Task<> {
    for (;; ++accepted_count) co_await listener->Accept();
  };
  TaskScope scope;
  scope.Spawn(accept_connections());
  EXPECT_EQ(ReadAtServer(4).value(), "data");
  EXPECT_LT(accepted_count, clients.size());
}

TEST_F(TcpStreamTest, HostNameIsResolved) {
  const auto listener = ListenTcp(loop, "localhost:0").value();
  EXPECT_TRUE(loop.Run(ConnectTcp(loop, listener->GetLocalAddress(), 1min)));
}

class TlsStreamTest : public TcpStreamTest {
 protected:
  void RunHandshake(const TlsFiles& client_files, ClientAuthentication authentication) {
    const auto connect_client = [&]() -> Task<> {
      client_status = co_await streams.client->ConnectTls(TlsContext::Load(client_files).value());
    };
    TaskScope scope;
    scope.Spawn(connect_client());
    server_status =
        loop.Run(streams.server->AcceptTls(TlsContext::Load(server_files).value(), authentication));
    loop.Run(scope.Join());
  }

  TestCertificateAuthority authority;
  TlsFiles server_files = authority.IssueMemberCertificate("server");
  Result<> client_status;
  Result<> server_status;
};

TEST_F(TlsStreamTest, UpgradeAfterPlaintextAuthenticatesBothEnds) {
  streams.client->Send("STARTTLS");
  EXPECT_EQ(ReadAtServer(8).value(), "STARTTLS");
  RunHandshake(authority.IssueCertificate("tenant"), ClientAuthentication::kAnyCertificate);
  ASSERT_TRUE(client_status && server_status);
  EXPECT_EQ(streams.server->GetPeerName(), "tenant");
  EXPECT_EQ(streams.client->GetPeerName(), "server");
  CheckLargeTransfer();
  streams.client->Close();
  EXPECT_TRUE(HasError(ReadAtServer(1), ErrorCode::kUnavailable));
}

TEST_F(TlsStreamTest, HandshakeOnWorkersAuthenticatesAndReleasesItsSocket) {
  loop.set_handshake_thread_count(2);
  RunHandshake(authority.IssueMemberCertificate("client"),
               ClientAuthentication::kMemberCertificate);
  ASSERT_TRUE(client_status && server_status);
  EXPECT_EQ(streams.server->GetPeerName(), "client");
  CheckLargeTransfer();
  CheckInputSurvivesSendError();
}

TEST_F(TlsStreamTest, HandshakeOnWorkersRejectsAMissingCertificate) {
  loop.set_handshake_thread_count(2);
  RunHandshake({.ca_certificate = server_files.ca_certificate},
               ClientAuthentication::kMemberCertificate);
  EXPECT_TRUE(HasError(server_status, ErrorCode::kPermissionDenied));
}

TEST_F(TlsStreamTest, CancelledHandshakeOnAWorkerClosesTheConnection) {
  loop.set_handshake_thread_count(1);
  const auto connect_client = [&]() -> Task<> {
    client_status = co_await streams.client->ConnectTls(TlsContext::Load(server_files).value());
  };
  TaskScope scope;
  scope.Spawn(connect_client());
  scope.CancelAll();
  streams.client.reset();

  EXPECT_TRUE(HasError(ReadAtServer(kMiB), ErrorCode::kUnavailable));
}

TEST_F(TlsStreamTest, OutgoingHandshakeDoesNotWaitForIncomingOnes) {
  loop.set_handshake_thread_count(1);
  std::binary_semaphore release(0);
  const auto incoming_step = loop.GetHandshakePool(/*is_server=*/true)->Call([&] {
    return release.try_acquire_for(1min);
  });
  const auto connect_client = [&]() -> Task<> {
    client_status = co_await streams.client->ConnectTls(TlsContext::Load(server_files).value());
  };
  TaskScope scope;
  scope.Spawn(connect_client());
  EXPECT_EQ(ReadAtServer(1).value(), "\x16");  // The type of a handshake record.
  release.release();
  const auto await_step = [&]() -> Task<bool> { co_return co_await incoming_step; };
  EXPECT_TRUE(loop.Run(await_step()));
}

TEST_F(TlsStreamTest, InputSurvivesSendError) {
  RunHandshake(server_files, ClientAuthentication::kNone);
  CheckInputSurvivesSendError();
}

TEST_F(TlsStreamTest, UnreadPlaintextPreventsUpgrade) {
  streams.client->Send("STARTTLS+command");
  EXPECT_EQ(ReadAtServer(8).value(), "STARTTLS");
  RunHandshake(server_files, ClientAuthentication::kNone);
  EXPECT_TRUE(HasError(server_status, ErrorCode::kPermissionDenied));
  EXPECT_FALSE(ReadAtServer(1));
}

TEST_F(TlsStreamTest, CommonNameDoesNotGrantMembership) {
  RunHandshake(authority.IssueCertificate(std::string(kMemberDnsName)),
               ClientAuthentication::kMemberCertificate);
  EXPECT_TRUE(HasError(server_status, ErrorCode::kPermissionDenied));
}

class GatewayAuthorityTest : public TlsStreamTest {
 protected:
  GatewayAuthorityTest() {
    gateway_files = gateway_authority.IssueCertificate(
        "gateway", fmt::format("DNS:{},DNS:{},IP:127.0.0.1", kGatewayDnsName, kMemberDnsName));
    server_files.gateway_ca_certificate =
        std::exchange(gateway_files.ca_certificate, server_files.ca_certificate);
  }

  TestCertificateAuthority gateway_authority;
  TlsFiles gateway_files;  // The certificate also has the name of a member.
};

TEST_F(GatewayAuthorityTest, MemberIsRecognized) {
  RunHandshake(authority.IssueMemberCertificate("client"),
               ClientAuthentication::kMemberOrGatewayCertificate);
  ASSERT_TRUE(server_status);
  EXPECT_TRUE(streams.server->IsClientMember());
}

TEST_F(GatewayAuthorityTest, ItsCertificateIsNoMemberWhateverItsNames) {
  RunHandshake(gateway_files, ClientAuthentication::kMemberOrGatewayCertificate);
  ASSERT_TRUE(server_status);
  EXPECT_FALSE(streams.server->IsClientMember());
}

TEST_F(GatewayAuthorityTest, ServerForMembersRejectsItsCertificate) {
  RunHandshake(gateway_files, ClientAuthentication::kMemberCertificate);
  EXPECT_TRUE(HasError(server_status, ErrorCode::kPermissionDenied));
}

TEST_F(GatewayAuthorityTest, MemberRejectsAServerWithItsCertificate) {
  RunHandshake(std::exchange(server_files, gateway_files), ClientAuthentication::kNone);
  EXPECT_TRUE(HasError(client_status, ErrorCode::kPermissionDenied));
}

TEST_F(TlsStreamTest, MissingClientCertificateIsRejected) {
  RunHandshake({server_files.ca_certificate}, ClientAuthentication::kAnyCertificate);
  EXPECT_TRUE(HasError(server_status, ErrorCode::kPermissionDenied));
}

TEST_F(TlsStreamTest, CertificateOfAnotherAuthorityIsRejected) {
  TestCertificateAuthority other_authority;
  TlsFiles client_files = other_authority.IssueMemberCertificate("client");
  client_files.ca_certificate = server_files.ca_certificate;
  RunHandshake(client_files, ClientAuthentication::kAnyCertificate);
  EXPECT_TRUE(HasError(server_status, ErrorCode::kPermissionDenied));
}

TEST_F(TlsStreamTest, ClientCertificateIsNotAcceptedFromServer) {
  server_files = authority.IssueCertificate("127.0.0.1");
  RunHandshake({server_files.ca_certificate}, ClientAuthentication::kNone);
  EXPECT_TRUE(HasError(client_status, ErrorCode::kPermissionDenied));
}

TEST_F(TlsStreamTest, ExternalServerIsVerifiedByAddress) {
  server_files = authority.IssueCertificate("external", "IP:127.0.0.1");
  RunHandshake({server_files.ca_certificate}, ClientAuthentication::kNone);
  EXPECT_TRUE(client_status && server_status);
  EXPECT_EQ(streams.server->GetPeerName(), "");
}

TEST_F(TlsStreamTest, MismatchedPrivateKeyIsRejected) {
  server_files.private_key = authority.IssueCertificate("other").private_key;
  EXPECT_TRUE(HasError(TlsContext::Load(server_files), ErrorCode::kInvalidArgument));
}

}  // namespace
}  // namespace spindown
