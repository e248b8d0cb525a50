#include "deployment/api_client.h"

#include <algorithm>
#include <thread>

#include "base/result_macros.h"
#include "deployment/api_response.h"
#include "deployment/credentials.h"

namespace spindown {
namespace {

constexpr Duration kHealthTimeout = 1s;
constexpr Duration kRetryInterval = 50ms;
constexpr size_t kMaxEndpointCount = 16;

}  // namespace

ApiClient::ApiClient(ApiClientOptions options)
    : options_(std::move(options)), http_(HttpClient::Create(loop_, options_.tls)) {}

Result<HttpResponse> ApiClient::Send(const std::string& origin, HttpRequest request,
                                     Duration timeout) {
  SPINDOWN_RETURN_IF_ERROR(CheckOriginIsSecure(origin));
  return loop_.Run(http_->Send(origin, std::move(request), timeout));
}

// Probing with a short timeout keeps a paused controller from holding a request for its whole
// response timeout. Fails with kNotLeader if a later attempt may succeed.
Result<std::string> ApiClient::FindLeader() {
  std::vector<std::string> endpoints = options_.endpoints;
  bool is_any_running = false;
  Error last_error;
  std::string etcd_error;
  for (size_t index = 0; index < std::min(endpoints.size(), kMaxEndpointCount); ++index) {
    const auto response = Send(endpoints[index], {.target = "/v1/health"}, kHealthTimeout);
    is_any_running |= response || HasError(response, ErrorCode::kTimeout);
    if (!response) {
      last_error = response.error();
      continue;
    }
    SPINDOWN_ASSIGN_OR_RETURN(ApiJson health, ParseApiObject(response->body));
    if (health["is_leader"] == true) return endpoints[index];
    if (const ApiJson& refusal = health["refusal"];
        refusal.is_string() && !refusal.get<std::string>().empty()) {
      return MakeError(ErrorCode::kPermissionDenied, "{}", refusal.get<std::string>());
    }
    if (health["etcd_error"].is_string()) etcd_error = health["etcd_error"];
    if (!health["leader_url"].is_string()) continue;
    const std::string leader = health["leader_url"];
    if (!leader.empty() && std::ranges::count(endpoints, leader) == 0) endpoints.push_back(leader);
  }
  if (is_any_running) {
    const std::string cause =
        etcd_error.empty() ? last_error.message : "etcd is unavailable: " + etcd_error;
    return MakeError(ErrorCode::kNotLeader, "no controller answers as the leader; {}",
                     cause.empty() ? "check that etcd has a quorum" : cause);
  }
  return MakeError(last_error.code, "cannot reach a controller: {}", last_error.message);
}

Result<std::string> ApiClient::CallLeader(const std::string& leader, const ApiRequest& request) {
  HttpRequest message = {.method = request.method,
                         .target = request.target,
                         .headers = {{"authorization", "Bearer " + options_.token}}};
  if (!request.body.is_null()) {
    message.headers["content-type"] = "application/json";
    message.body = request.body.dump(-1, ' ', false, ApiJson::error_handler_t::replace);
  }
  SPINDOWN_ASSIGN_OR_RETURN(HttpResponse response,
                            Send(leader, std::move(message), options_.response_timeout));
  return TakeApiBody(std::move(response));
}

Result<std::string> ApiClient::CallForText(const ApiRequest& request) {
  std::optional<TimePoint> deadline;
  while (true) {
    const Result<std::string> leader = FindLeader();
    Result<std::string> body = leader ? CallLeader(*leader, request) : leader;
    const bool is_outcome_unknown = leader && HasError(body, ErrorCode::kUnavailable);
    if (is_outcome_unknown && !request.is_idempotent) {
      body.error().message += " (the operation may have taken effect)";
      return body;
    }
    if (!is_outcome_unknown && !HasError(body, ErrorCode::kNotLeader)) return body;
    const TimePoint now = std::chrono::steady_clock::now();
    deadline = deadline.value_or(now + request.retry_timeout.value_or(options_.retry_timeout));
    if (now >= *deadline) return body;
    std::this_thread::sleep_for(kRetryInterval);
  }
}

Result<ApiJson> ApiClient::Call(const ApiRequest& request) {
  SPINDOWN_ASSIGN_OR_RETURN(const std::string body, CallForText(request));
  return ParseApiObject(body);
}

}  // namespace spindown
