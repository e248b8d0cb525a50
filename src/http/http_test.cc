#include <gmock/gmock.h>

#include "http/http_client.h"
#include "http/http_connection.h"
#include "http/http_server.h"
#include "runtime/posix/testing/fixtures.h"

namespace spindown {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

class HttpTest : public testing::Test {
 protected:
  HttpTest() { StartServer({.listen_address = "127.0.0.1:0"}); }

  void StartServer(HttpServerOptions options) {
    server.reset();
    origin = options.tls ? "https://" : "http://";
    server =
        HttpServer::Start(loop, options, std::bind_front(&HttpTest::EchoRequest, this)).value();
    origin += server->GetLocalAddress();
  }

  Task<HttpResponse> EchoRequest(HttpRequest request) {
    is_last_request_cancelled = request.is_cancelled;
    if (request.target == "/slow") co_await loop.clock().SleepFor(1h);
    co_return HttpResponse{.status = 201,
                           .headers = {{"X-Echo", request.method + request.headers["x-name"]}},
                           .body = request.target + request.body};
  }

  Result<HttpResponse> SendRequest(HttpRequest request, Duration timeout = 1min) {
    return loop.Run(client->Send(origin, std::move(request), timeout));
  }

  // Returns everything that the server sends until it closes the connection.
  std::string ExchangeBytes(std::string_view input) {
    const auto stream = loop.Run(ConnectTcp(loop, server->GetLocalAddress(), 1min)).value();
    stream->Send(input);
    std::string output;
    while (const auto byte = loop.Run(stream->ReadPayload(1))) output += byte->ToString();
    return output;
  }

  Result<HttpResponse> ParseResponse(std::string_view input) {
    StreamPair streams(loop);
    streams.server->Send(input);
    EXPECT_TRUE(loop.Run(streams.server->Flush(0)));
    streams.server.reset();
    return loop.Run(HttpConnection(std::move(streams.client)).ReadResponse(kKiB));
  }

  std::function<bool()> is_last_request_cancelled;
  EventLoop loop;
  std::unique_ptr<HttpServer> server;
  std::string origin;
  std::unique_ptr<HttpClient> client = HttpClient::Create(loop, std::nullopt);
};

TEST_F(HttpTest, LargestBodyRoundTrips) {
  const std::string body = GenerateRandomBytes(kMiB);
  HttpResponse response = SendRequest({"PUT", "/a?b=c", {{"X-Name", "value"}}, body}).value();
  EXPECT_EQ(response.status, 201U);
  EXPECT_EQ(response.headers["x-echo"], "PUTvalue");
  EXPECT_TRUE(response.body == "/a?b=c" + body);
}

TEST_F(HttpTest, ConnectionIsReusedAfterHeadRequest) {
  StartServer({.listen_address = "127.0.0.1:0", .max_connection_count = 1});
  EXPECT_EQ(SendRequest({"HEAD", "/head"}).value().body, "");
  EXPECT_EQ(SendRequest({"GET", "/get"}).value().body, "/get");
}

TEST_F(HttpTest, ClosedIdleConnectionIsReplaced) {
  EXPECT_TRUE(SendRequest({.target = "/"}));
  StartServer({.listen_address = server->GetLocalAddress()});
  EXPECT_TRUE(SendRequest({.target = "/"}));
}

TEST_F(HttpTest, TimedOutConnectionIsNotReused) {
  EXPECT_TRUE(HasError(SendRequest({.target = "/slow"}, 10ms), ErrorCode::kTimeout));
  EXPECT_EQ(SendRequest({.target = "/next"}).value().body, "/next");
}

TEST_F(HttpTest, CancelledRequestKeepsItsConnection) {
  const auto listener = ListenTcp(loop, "127.0.0.1:0").value();
  const auto send_request = [&]() -> Task<> {
    co_await client->Send("http://" + listener->GetLocalAddress(), {.target = "/"}, 1min);
  };
  TaskScope caller;
  caller.Spawn(send_request());
  HttpConnection connection(loop.Run(listener->Accept()));
  ASSERT_TRUE(loop.Run(connection.ReadRequest(kKiB)));
  caller.CancelAll();
  connection.SendResponse({});
  RunLoopFor(loop, 10ms);
  EXPECT_TRUE(connection.stream().IsOpen());
}

TEST_F(HttpTest, ClosedConnectionCancelsItsRequest) {
  auto stream = loop.Run(ConnectTcp(loop, server->GetLocalAddress(), 1min)).value();
  stream->Send("GET /slow HTTP/1.1\r\n\r\n");
  const auto wait_until = [&](const std::function<bool()>& condition) -> Task<bool> {
    const TimePoint deadline = loop.clock().GetTime() + 1min;
    while (!condition() && loop.clock().GetTime() < deadline) co_await loop.clock().SleepFor(1ms);
    co_return condition();
  };
  ASSERT_TRUE(loop.Run(wait_until([&] { return is_last_request_cancelled != nullptr; })));
  EXPECT_FALSE(is_last_request_cancelled());
  stream.reset();
  EXPECT_TRUE(loop.Run(wait_until(is_last_request_cancelled)));
  server.reset();
  EXPECT_TRUE(is_last_request_cancelled());
}

TEST_F(HttpTest, InvalidRequestsGetErrorStatus) {
  EXPECT_THAT(ExchangeBytes("\1\2\3\r\n\r\n"), StartsWith("HTTP/1.1 400"));
  EXPECT_EQ(SendRequest({.target = "/", .body = std::string(9 * kMiB, 'x')}).value().status, 413U);
  EXPECT_EQ(SendRequest({.target = std::string(17 * kKiB, '/')}).value().status, 413U);
}

TEST_F(HttpTest, IncompleteRequestTimesOut) {
  StartServer({.listen_address = "127.0.0.1:0", .io_timeout = 10ms});
  EXPECT_EQ(ExchangeBytes("GET / HTTP/1.1\r\n"), "");
}

TEST_F(HttpTest, ChunkedAndPipelinedRequestsAreServed) {
  const std::string output = ExchangeBytes(
      "POST /first HTTP/1.1\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n"
      "1\r\na\r\n2\r\nbc\r\n0\r\n\r\nGET /second HTTP/1.0\r\n\r\n");
  EXPECT_THAT(output,
              AllOf(StartsWith("HTTP/1.1 100"), HasSubstr("/firstabc"), EndsWith("/second")));
}

TEST_F(HttpTest, OnlyResponseWithoutLengthEndsWithConnection) {
  EXPECT_EQ(ParseResponse("HTTP/1.0 200 OK\r\n\r\nbody").value().body, "body");
  EXPECT_FALSE(ParseResponse("HTTP/1.1 200 OK\r\nContent-Length: 5\r\n\r\nbody"));
}

TEST_F(HttpTest, HttpsRequiresTrustedAuthority) {
  TestCertificateAuthority authority;
  const TlsFiles files = authority.IssueMemberCertificate("controller");
  StartServer({.listen_address = "127.0.0.1:0", .tls = TlsContext::Load(files).value()});
  EXPECT_TRUE(HasError(SendRequest({.target = "/"}), ErrorCode::kInvalidArgument));
  client = HttpClient::Create(
      loop, TlsContext::Load(TestCertificateAuthority().IssueCertificate("other")).value());
  EXPECT_TRUE(HasError(SendRequest({.target = "/"}), ErrorCode::kPermissionDenied));
  client = HttpClient::Create(loop, TlsContext::Load({files.ca_certificate}).value());
  EXPECT_EQ(SendRequest({.target = "/secure"}).value().body, "/secure");
}

TEST(HttpUrlTest, EncodedComponentsRoundTrip) {
  const std::string text = "a b&c=d%+?";
  HttpTarget target =
      ParseHttpTarget(fmt::format("/{0}?key={0}", EncodeUrlComponent(text))).value();
  EXPECT_EQ(target.path, "/" + text);
  EXPECT_EQ(target.query["key"], text);
  for (const char* invalid : {"", "relative", "/%4", "/a b"}) {
    EXPECT_FALSE(ParseHttpTarget(invalid));
  }
}

TEST(HttpUrlTest, OriginHasOnlySchemeHostAndPort) {
  EXPECT_EQ(FormatHostPort(ParseHttpOrigin("https://[::1]/").value().address), "[::1]:443");
  for (const char* invalid : {"host:80", "ftp://host", "http://", "http://host:65536",
                              "http://host/path", "http://user@host"}) {
    EXPECT_FALSE(ParseHttpOrigin(invalid)) << invalid;
  }
}

}  // namespace
}  // namespace spindown
