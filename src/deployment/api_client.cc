#include "deployment/api_client.h"

#include <algorithm>
#include <thread>

#include "base/result_macros.h"
#include "deployment/api_response.h"
#include "deployment/credentials.h"
#include "deployment/unknown_outcome.h"

namespace spindown {
namespace {

constexpr Duration kHealthTimeout = 1s;
constexpr Duration kRetryInterval = 50ms;
constexpr size_t kMaxEndpointCount = 16;
constexpr Duration kMonitorInterval = 1s;
// A call fails after this time without a health response of its leader, even without a successor.
constexpr Duration kSilenceTimeout = 30s;

// Returns an empty string if `value` has another type.
std::string GetString(const ApiJson& value) {
  return value.is_string() ? value.get<std::string>() : "";
}

// Returns 0 if `value` has another type.
uint64_t GetUnsigned(const ApiJson& value) {
  return value.is_number_unsigned() ? value.get<uint64_t>() : 0;
}

std::unexpected<Error> MakeNoLeaderError(const std::string& etcd_error, const Error& last_error) {
  const std::string cause =
      etcd_error.empty() ? last_error.message : "etcd is unavailable: " + etcd_error;
  return MakeError(ErrorCode::kNotLeader, "no controller answers as the leader; {}",
                   cause.empty() ? "check that etcd has a quorum" : cause);
}

}  // namespace

ApiClient::ApiClient(ApiClientOptions options)
    : options_(std::move(options)), http_(HttpClient::Create(loop_, options_.tls)) {
  loop_.set_cluster_owner(options_.cluster_owner);
}

Task<Result<HttpResponse>> ApiClient::Send(std::string origin, HttpRequest request,
                                           Duration timeout) {
  if (const Result<> secure = CheckOriginIsSecure(origin); !secure) co_return ForwardError(secure);
  co_return co_await http_->Send(origin, std::move(request), timeout);
}

// Probing with a short timeout keeps a paused controller from holding a request for its whole
// response timeout. Fails with kNotLeader if a later attempt may succeed.
Task<Result<ApiClient::LeaderEndpoint>> ApiClient::FindLeader() {
  std::vector<std::string> endpoints = options_.endpoints;
  std::optional<LeaderEndpoint> latest_leader;
  bool is_any_running = false;
  Error last_error;
  std::string etcd_error;
  for (size_t index = 0; index < std::min(endpoints.size(), kMaxEndpointCount); ++index) {
    const auto response = co_await Send(endpoints[index], {.target = "/v1/health"}, kHealthTimeout);
    is_any_running |= response || HasError(response, ErrorCode::kTimeout);
    if (!response) {
      last_error = response.error();
      continue;
    }
    Result<ApiJson> parsed = ParseApiObject(response->body);
    if (!parsed) co_return ForwardError(parsed);
    ApiJson& health = *parsed;
    const std::string url = GetString(health["leader_url"]);
    if (health["is_leader"] == true) {
      const uint64_t term = GetUnsigned(health["term"]);
      if (!latest_leader || term > latest_leader->term) {
        latest_leader = {endpoints[index], url, term};
      }
      // A leader that cannot confirm its term may have a successor.
      if (health["is_term_confirmed"] == false) continue;
      co_return LeaderEndpoint{endpoints[index], url, term};
    }
    if (const std::string refusal = GetString(health["refusal"]); !refusal.empty()) {
      co_return MakeError(ErrorCode::kPermissionDenied, "{}", refusal);
    }
    etcd_error = GetString(health["etcd_error"]);
    if (!url.empty() && std::ranges::count(endpoints, url) == 0) endpoints.push_back(url);
  }
  if (latest_leader) co_return *latest_leader;
  if (is_any_running) co_return MakeNoLeaderError(etcd_error, last_error);
  co_return MakeError(last_error.code, "cannot reach a controller: {}", last_error.message);
}

Task<> ApiClient::ReceiveBody(std::string origin, HttpRequest request,
                              Promise<Result<std::string>> body) {
  Result<HttpResponse> response =
      co_await Send(std::move(origin), std::move(request), options_.response_timeout);
  body.SetValue(response ? TakeApiBody(*std::move(response)) : ForwardError(response));
}

Task<> ApiClient::MonitorLeader(LeaderEndpoint leader, Promise<Result<std::string>> body) {
  Clock& clock = loop_.clock();
  for (TimePoint answer_time = clock.GetTime(); clock.GetTime() - answer_time < kSilenceTimeout;) {
    co_await clock.SleepFor(kMonitorInterval);
    const Result<LeaderEndpoint> current = co_await FindLeader();
    if (!current || (current->term != 0 && current->term < leader.term)) continue;
    if (current->term != leader.term || current->published_url != leader.published_url) break;
    answer_time = clock.GetTime();
  }
  body.SetValue(MakeError(ErrorCode::kUnavailable,
                          "the controller at {} no longer answers as the leader", leader.origin));
}

Task<Result<std::string>> ApiClient::CallLeader(LeaderEndpoint leader, const ApiRequest& request) {
  HttpRequest message = {.method = request.method,
                         .target = request.target,
                         .headers = {{"authorization", "Bearer " + options_.token}}};
  if (!request.body.is_null()) {
    message.headers["content-type"] = "application/json";
    message.body = request.body.dump(-1, ' ', false, ApiJson::error_handler_t::replace);
  }
  const Promise<Result<std::string>> body;
  TaskScope tasks;
  tasks.Spawn(ReceiveBody(leader.origin, std::move(message), body));
  tasks.Spawn(MonitorLeader(leader, body));
  co_return co_await body.GetFuture();
}

Result<std::string> ApiClient::CallForText(const ApiRequest& request) {
  std::optional<TimePoint> deadline;
  while (true) {
    const Result<LeaderEndpoint> leader = loop_.Run(FindLeader());
    Result<std::string> body =
        leader ? loop_.Run(CallLeader(*leader, request)) : ForwardError(leader);
    const bool is_outcome_unknown = leader && HasError(body, ErrorCode::kUnavailable);
    if (is_outcome_unknown && !request.is_idempotent) {
      body.error().message += kUnknownOutcomeSuffix;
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
