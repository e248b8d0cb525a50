#pragma once

#include <memory>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "http/http_client.h"
#include "runtime/future.h"

namespace spindown {

// Keeps the server's field order.
using ApiJson = nlohmann::ordered_json;

struct ApiClientOptions {
  std::vector<std::string> endpoints;  // The origins of one or more controllers.
  std::string token;
  std::optional<TlsContext> tls;
  std::optional<uid_t> cluster_owner;  // See EventLoop::set_cluster_owner.
  // How long a request is retried while the reachable controllers have no leader.
  Duration retry_timeout = 30s;
  // An operation can wait for servers to boot and for data to migrate.
  Duration response_timeout = 1h;
};

struct ApiRequest {
  std::string method = "GET";
  std::string target;
  ApiJson body;  // Null: no body.
  // False if repeating the request after an unknown outcome could change its result.
  bool is_idempotent = true;
  std::optional<Duration> retry_timeout;  // Overrides that of the ApiClientOptions.
};

// A blocking client of the HTTP API (docs/reference/api.md). It finds the leader for each request,
// and never sends the token beyond loopback without TLS.
class ApiClient {
 public:
  explicit ApiClient(ApiClientOptions options);

  // Both fail with the server's error message unless the response is successful.
  Result<std::string> CallForText(const ApiRequest& request);
  Result<ApiJson> Call(const ApiRequest& request);

 private:
  struct LeaderEndpoint {
    std::string origin;
    std::string published_url;  // Identifies the controller, which can have several origins.
    uint64_t term = 0;          // 0 if its release reports none.
  };

  Task<Result<HttpResponse>> Send(std::string origin, HttpRequest request, Duration timeout);
  Task<Result<LeaderEndpoint>> FindLeader();
  // Fails with kUnavailable if `leader` is replaced or stops answering during the call.
  Task<Result<std::string>> CallLeader(LeaderEndpoint leader, const ApiRequest& request);
  // The first of these two to complete sets `body`.
  Task<> ReceiveBody(std::string origin, HttpRequest request, Promise<Result<std::string>> body);
  Task<> MonitorLeader(LeaderEndpoint leader, Promise<Result<std::string>> body);

  ApiClientOptions options_;
  EventLoop loop_;
  std::unique_ptr<HttpClient> http_;
};

}  // namespace spindown
