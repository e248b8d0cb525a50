#include "deployment/power_commands.h"

#include <cmath>
#include <functional>

#include "deployment/unknown_outcome.h"

namespace spindown {
namespace {

// The restore of a script outlasts the retries of the emergency that it ends.
constexpr Duration kScriptRetryTimeout = 10min;
constexpr Duration kInteractiveRetryTimeout = 30s;
constexpr Duration kRetryInterval = 100ms;

std::string FormatOriginQuery(const PowerOrigin& origin) {
  return fmt::format("?source={}&host={}&monotonic_ns={}{}{}", EncodeUrlComponent(origin.source),
                     EncodeUrlComponent(origin.host), origin.monotonic_ns,
                     origin.boot_id.empty() ? "" : "&boot_id=", EncodeUrlComponent(origin.boot_id));
}

// `make_request` gets the time since the first attempt, which is below `timeout`. At the
// timeout, the outcome is unknown if that of any attempt was.
Task<Result<ApiJson>> CallUntilDelivered(ApiSession& session, Duration timeout,
                                         std::function<ApiRequest(Duration)> make_request) {
  const TimePoint start_time = session.GetTime();
  bool is_outcome_unknown = false;
  for (Duration elapsed{};;) {
    ApiRequest request = make_request(elapsed);
    request.retry_timeout = 0s;
    Result<ApiJson> response = co_await session.Call(std::move(request));
    if (!IsTransportError(response) && !HasError(response, ErrorCode::kNotLeader)) {
      co_return response;
    }
    is_outcome_unknown |= IsOutcomeUnknown(response);
    if (elapsed == 0s) {
      session.ReportProgress(
          fmt::format("Retrying for {:g} s: {}", ToSeconds(timeout), response.error().message));
    }
    co_await session.SleepFor(kRetryInterval);
    elapsed = session.GetTime() - start_time;
    if (elapsed < timeout) continue;
    if (is_outcome_unknown && !IsOutcomeUnknown(response)) {
      response.error().message += kUnknownOutcomeSuffix;
    }
    co_return response;
  }
}

}  // namespace

ApiRequest MakeCapRequest(const PowerOrigin& origin, const CapArguments& arguments) {
  ApiJson body = {{"soft", arguments.is_soft}, {"dry_run", arguments.is_dry_run}};
  if (arguments.shed_percent) body["shed_percent"] = *arguments.shed_percent;
  if (arguments.max_machines) body["max_machines"] = *arguments.max_machines;
  if (arguments.max_watts) body["max_watts"] = *arguments.max_watts;
  if (arguments.expiry_seconds) body["expires_in_seconds"] = *arguments.expiry_seconds;
  return {"PUT", "/v1/power/cap" + FormatOriginQuery(origin), std::move(body)};
}

ApiRequest MakePolicyRequest(const std::string& policy_name) {
  return {"PUT", "/v1/policy", {{"name", policy_name}}};
}

ApiRequest MakeQuiesceRequest() { return {"POST", "/v1/cluster/quiesce"}; }

Task<Result<ApiJson>> RunPowerRestore(ApiSession& session, PowerOrigin origin,
                                      PowerRestoreArguments arguments) {
  const std::string query =
      FormatOriginQuery(origin) + (arguments.is_for_all_sources ? "&scope=all" : "");
  const bool is_interactive = arguments.is_for_all_sources && arguments.only_limit.empty();
  const Duration timeout = is_interactive ? kInteractiveRetryTimeout : kScriptRetryTimeout;
  Result<ApiJson> response;
  for (const std::string limit : {"cap", "emergency"}) {
    if (!arguments.only_limit.empty() && arguments.only_limit != limit) continue;
    const auto make_request = [&](Duration /*elapsed*/) {
      return ApiRequest{"DELETE", fmt::format("/v1/power/{}{}", limit, query)};
    };
    Result<ApiJson> result = co_await CallUntilDelivered(session, timeout, make_request);
    // kConflict: a later request supersedes this one. The limits are ordered separately.
    if (!result && !HasError(result, ErrorCode::kConflict)) co_return result;
    if (response) response = std::move(result);
  }
  co_return response;
}

Task<Result<ApiJson>> RunPowerEmergency(ApiSession& session, PowerOrigin origin,
                                        double deadline_seconds) {
  const std::string target = "/v1/power/emergency" + FormatOriginQuery(origin);
  const auto make_request = [&](Duration elapsed) {
    return ApiRequest{.method = "POST",
                      .target = target,
                      .body = {{"deadline_seconds", deadline_seconds - ToSeconds(elapsed)}},
                      .is_idempotent = false};
  };
  const Duration timeout =
      FromSeconds(std::fmax(0, std::fmin(deadline_seconds, ToSeconds(kScriptRetryTimeout))));
  co_return co_await CallUntilDelivered(session, timeout, make_request);
}

Task<Result<>> RunEmergencyRenewals(ApiSession& session, PowerOrigin origin,
                                    double deadline_seconds, TimePoint start_time) {
  const auto make_request = [&](Duration /*elapsed*/) {
    return ApiRequest{"PUT",
                      "/v1/power/emergency" + FormatOriginQuery(origin),
                      {{"deadline_seconds", deadline_seconds},
                       {"age_seconds", ToSeconds(session.GetTime() - start_time)}}};
  };
  for (;; co_await session.SleepFor(kEmergencyRenewalInterval)) {
    const auto response = co_await CallUntilDelivered(session, kScriptRetryTimeout, make_request);
    if (HasError(response, ErrorCode::kConflict)) co_return {};
    if (!response) co_return ForwardError(response);
  }
}

}  // namespace spindown
