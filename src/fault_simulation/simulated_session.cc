#include "fault_simulation/simulated_session.h"

#include <absl/cleanup/cleanup.h>

#include "controller/api/api_server.h"
#include "deployment/api_response.h"

namespace spindown::fault_simulation {
namespace {

constexpr Duration kRetryInterval = 250ms;
constexpr double kResponseLossProbability = 0.2;
constexpr const char* kToken = "simulation";

Task<> ServeRequest(Controller& controller, ApiRequest request, Promise<Result<ApiJson>> response) {
  const absl::Cleanup reset_connection = [&] {
    response.SetValue(MakeError(ErrorCode::kUnavailable, "the controller was killed"));
  };
  const EtcdHealth etcd_health;
  ApiHandler handler(controller, etcd_health, {.administrator = {kToken}});
  const HttpRequest message{.method = request.method,
                            .target = request.target,
                            .headers = {{"authorization", fmt::format("Bearer {}", kToken)}},
                            .body = request.body.is_null() ? "" : request.body.dump()};
  const Result<std::string> body = TakeApiBody(co_await handler.HandleRequest(message));
  response.SetValue(body ? ParseApiObject(*body) : ForwardError(body));
}

}  // namespace

Task<Result<ApiJson>> SimulatedSession::Call(ApiRequest request) {
  for (std::optional<TimePoint> deadline;; co_await SleepFor(kRetryInterval)) {
    co_await context_.cluster.WaitForLeader();
    const Promise<Result<ApiJson>> promise;
    context_.cluster.SpawnOnLeader(
        [&](Controller& controller) { return ServeRequest(controller, request, promise); });
    Result<ApiJson> response = co_await promise.GetFuture();
    if (request.method != "GET" && context_.random.DrawBernoulli(kResponseLossProbability)) {
      response = MakeError(ErrorCode::kUnavailable, "the response was lost");
    }
    const bool may_repeat = HasError(response, ErrorCode::kNotLeader) ||
                            (HasError(response, ErrorCode::kUnavailable) && request.is_idempotent);
    if (!may_repeat) co_return response;
    deadline = deadline.value_or(GetTime() +
                                 request.retry_timeout.value_or(ApiClientOptions().retry_timeout));
    if (GetTime() >= *deadline) co_return response;
  }
}

Task<Result<ApiJson>> CallApi(SimulationContext& context, ApiRequest request) {
  SimulatedSession session(context);
  Result<ApiJson> response = co_await session.Call(request);
  spdlog::debug("{} {}: {}", request.method, request.target,
                response ? "success" : response.error().message);
  co_return response;
}

PowerOrigin MakePowerOrigin(const SimulationContext& context, std::string source) {
  return {.source = std::move(source),
          .host = "console",
          .boot_id = "1",
          .monotonic_ns = static_cast<uint64_t>(context.GetElapsedTime() / 1ns)};
}

}  // namespace spindown::fault_simulation
