#include "deployment/etcd_proxy.h"

#include <spdlog/spdlog.h>

#include "base/check.h"
#include "base/result_macros.h"
#include "deployment/etcd_request_filter.h"
#include "metadata/etcd/etcd_messages.h"

namespace spindown {
namespace {

// A gateway has at most EtcdEndpoint::kMaxConnectionCount, and usually one or two.
constexpr uint32_t kMaxConnectionCount = 8192;
// etcd's limit of 3 MiB, in base64.
constexpr uint64_t kMaxBodySize = 4 * kMiB;
// Both exceed the time for which a gateway waits. A page of a listing is a range request.
constexpr Duration kTransactionTimeout = 15s;
constexpr Duration kRangeTimeout = 45s;
constexpr Duration kMinLogInterval = 1s;

HttpResponse MakeErrorResponse(unsigned status, const Error& error) {
  return {.status = status,
          .headers = {{"Content-Type", "text/plain"}},
          .body = fmt::format("{}{}", kEtcdProxyErrorPrefix, error.message)};
}

}  // namespace

// The pool keeps the connections of a burst, because a TLS handshake costs etcd more than a
// request.
EtcdProxy::EtcdProxy(EventLoop& loop, EtcdOptions member)
    : loop_(loop),
      member_(std::move(member)),
      client_(HttpClient::Create(loop, member_.tls, kEtcdIdleTimeout, kMaxConnectionCount)) {
  SPINDOWN_CHECK(member_.endpoints.size() == 1);
}

Result<> EtcdProxy::Listen(const std::string& address, const TlsContext& tls) {
  SPINDOWN_ASSIGN_OR_RETURN(
      server_,
      HttpServer::Start(loop_,
                        {.listen_address = address,
                         .tls = tls,
                         .client_authentication = ClientAuthentication::kMemberOrGatewayCertificate,
                         .max_connection_count = kMaxConnectionCount,
                         .max_body_size = kMaxBodySize,
                         // The client closes first, so no transaction races with a close.
                         .keep_alive_timeout = kEtcdIdleTimeout + 1min},
                        std::bind_front(&EtcdProxy::HandleRequest, this)));
  return {};
}

Task<HttpResponse> EtcdProxy::HandleRequest(HttpRequest request) {
  Result<std::string> body = FilterGatewayRequest(request, member_.key_prefix);
  if (!body) {
    if (const TimePoint now = loop_.clock().GetTime(); now >= next_log_time_) {
      next_log_time_ = now + kMinLogInterval;
      spdlog::warn("refusing a request of {:?}: {}", request.client_name, body.error().message);
    }
    co_return MakeErrorResponse(403, body.error());
  }
  const Duration timeout = request.target == kEtcdRangePath ? kRangeTimeout : kTransactionTimeout;
  Result<HttpResponse> response = co_await client_->Send(
      member_.endpoints.front(),
      {.method = "POST", .target = request.target, .body = *std::move(body)}, timeout);
  if (!response) co_return MakeErrorResponse(502, response.error());
  co_return HttpResponse{.status = response->status,
                         .headers = {{"Content-Type", "application/json"}},
                         .body = std::move(response->body)};
}

}  // namespace spindown
