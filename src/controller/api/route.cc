#include "controller/api/route.h"

#include <utility>

#include "base/result_macros.h"
#include "controller/api/request_reader.h"

namespace spindown {

std::vector<Route> GetAllRoutes() {
  std::vector<Route> routes;
  for (const std::span<const Route> group :
       {GetClusterRoutes(), GetVolumeRoutes(), GetNodeRoutes(), GetPowerRoutes(),
        GetUnlistedRoutes(), GetSettingsRoutes(), GetSnapshotRoutes(), GetScheduleRoutes(),
        GetLatencyRoutes(), GetStaticFileRoutes()}) {
    routes.insert(routes.end(), group.begin(), group.end());
  }
  return routes;
}

HttpResponse MakeApiResponse(std::string_view content_type, std::string body) {
  return {.headers = {{"content-type", std::string(content_type)},
                      {"cache-control", "no-store"},
                      {"content-security-policy",
                       "default-src 'self'; img-src data:; frame-ancestors 'none'"},
                      {"x-content-type-options", "nosniff"}},
          .body = std::move(body)};
}

std::string FormatApiJson(const nlohmann::ordered_json& value) {
  // An error message can quote input that is not UTF-8.
  return value.dump(-1, ' ', false, nlohmann::ordered_json::error_handler_t::replace);
}

HttpResponse MakeApiResponse(const nlohmann::ordered_json& body) {
  return MakeApiResponse("application/json", FormatApiJson(body) + "\n");
}

Result<HttpResponse> RenderView(const ApiCall& call, ApiView view) {
  SPINDOWN_ASSIGN_OR_RETURN(const Leader* const leader, call.GetLeader());
  SPINDOWN_ASSIGN_OR_RETURN(const nlohmann::ordered_json body, view(*leader, call));
  return MakeApiResponse(body);
}

Result<nlohmann::ordered_json> ViewNothing(const Leader& /*leader*/, const ApiCall& /*call*/) {
  return nlohmann::ordered_json::object();
}

Result<Future<Result<>>> RefreshReports(Leader& leader, const ApiCall& call) {
  SPINDOWN_ASSIGN_OR_RETURN(const bool is_cached,
                            ReadQuerySwitch(call.target, "cached", "false", "true"));
  return is_cached ? MakeReadyFuture(Result<>()) : leader.RefreshReports();
}

Task<Result<>> AwaitReports(const ApiCall& call) {
  const Result<Future<Result<>>> refresh = RefreshReports(*call.controller.leader(), call);
  if (!refresh) co_return ForwardError(refresh);
  co_return co_await *refresh;
}

}  // namespace spindown
