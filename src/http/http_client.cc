#include "http/http_client.h"

#include <map>
#include <vector>

#include "http/http_connection.h"
#include "runtime/future.h"
#include "runtime/posix/tcp.h"

namespace spindown {
namespace {

class PooledHttpClient final : public HttpClient {
 public:
  PooledHttpClient(EventLoop& loop, std::optional<TlsContext> tls, Duration first_idle_timeout,
                   size_t max_idle_count)
      : loop_(loop),
        tls_(std::move(tls)),
        first_idle_timeout_(first_idle_timeout),
        max_idle_count_(max_idle_count) {}

  Task<Result<HttpResponse>> Send(std::string origin, HttpRequest request,
                                  Duration timeout) override {
    const Promise<Result<HttpResponse>> response;
    exchanges_.Spawn(RunExchange(std::move(origin), std::move(request),
                                 loop_.clock().GetTime() + timeout, response));
    co_return co_await response.GetFuture();
  }

 private:
  // Continues if its caller is cancelled, so that the connection stays usable.
  Task<> RunExchange(std::string origin, HttpRequest request, TimePoint deadline,
                     Promise<Result<HttpResponse>> response) {
    Result<HttpConnection> connection = co_await AcquireConnection(origin, deadline);
    if (!connection) co_return response.SetValue(ForwardError(connection));
    connection->stream().SetDeadline(deadline);
    connection->SendRequest(std::move(request));
    response.SetValue(co_await connection->ReadResponse(kMaxResponseSize));
    ReleaseConnection(origin, *std::move(connection));
  }

  Task<Result<HttpConnection>> AcquireConnection(const std::string& origin, TimePoint deadline) {
    for (std::vector<HttpConnection>& pool = idle_connections_[origin]; !pool.empty();) {
      HttpConnection connection = std::move(pool.back());
      pool.pop_back();
      if (connection.stream().IsOpen()) co_return std::move(connection);
    }

    const Result<HttpOrigin> server = ParseHttpOrigin(origin);
    if (!server) co_return ForwardError(server);
    if (server->uses_tls && !tls_) {
      co_return MakeError(ErrorCode::kInvalidArgument, "{} requires a CA certificate", origin);
    }
    auto stream = co_await ConnectTcp(loop_, FormatHostPort(server->address),
                                      deadline - loop_.clock().GetTime());
    if (!stream) co_return ForwardError(stream);
    HttpConnection connection(*std::move(stream));
    if (server->uses_tls) {
      connection.stream().SetDeadline(deadline);
      const Result<> secured = co_await connection.stream().ConnectTls(*tls_);
      if (!secured) co_return ForwardError(secured);
    }
    co_return std::move(connection);
  }

  void ReleaseConnection(const std::string& origin, HttpConnection connection) {
    std::vector<HttpConnection>& pool = idle_connections_[origin];
    if (!connection.is_persistent() || pool.size() >= max_idle_count_) return;
    connection.stream().SetDeadline(loop_.clock().GetTime() +
                                    (pool.empty() ? first_idle_timeout_ : kIdleTimeout));
    pool.push_back(std::move(connection));
  }

  EventLoop& loop_;
  std::optional<TlsContext> tls_;
  Duration first_idle_timeout_;
  size_t max_idle_count_;  // For each origin.
  std::map<std::string, std::vector<HttpConnection>> idle_connections_;
  TaskScope exchanges_;
};

}  // namespace

std::unique_ptr<HttpClient> HttpClient::Create(EventLoop& loop, std::optional<TlsContext> tls,
                                               Duration first_idle_timeout, size_t max_idle_count) {
  return std::make_unique<PooledHttpClient>(loop, std::move(tls), first_idle_timeout,
                                            max_idle_count);
}

}  // namespace spindown
