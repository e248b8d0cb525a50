#pragma once

#include <nlohmann/json.hpp>

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "controller/controller.h"
#include "deployment/etcd_monitor.h"
#include "http/http_message.h"
#include "metadata/certificate_records.h"

namespace spindown {

// Each role includes the previous ones.
enum class ApiRole : uint8_t { kAnonymous, kReadOnly, kPower, kAdministrator };

class LatencyHistory;
class VolumeSummarizer;

// An authorized request that matches a Route.
struct ApiCall {
  Controller& controller;
  const EtcdHealth& etcd_health;
  VolumeSummarizer& summarizer;
  // The earliest expiry comes first. A copy, because the list changes while a call is suspended.
  std::vector<CertificateExpiryRecord> certificates;
  HttpTarget target;
  std::vector<std::string> parameters;  // The path segments that match placeholders, in order.
  std::string body;
  CancellationCheck is_cancelled;
  LatencyHistory* history = nullptr;  // Null in a simulation.

  // Fails with kNotLeader. The pointer is valid until the next suspension.
  Result<Leader*> GetLeader() const {
    if (Leader* const leader = controller.leader()) return leader;
    return MakeError(ErrorCode::kNotLeader, "no controller is the leader at the moment");
  }
};

struct Route {
  std::string_view method;
  std::string_view path;  // A segment such as "{name}" matches any segment.
  ApiRole role = ApiRole::kAdministrator;
  // Unless `is_served_by_standby`, the controller is the leader until the first suspension.
  Task<Result<HttpResponse>> (*handler)(const ApiCall&) = nullptr;
  bool is_served_by_standby = false;
  bool reads_body = false;  // Otherwise a body with a field is an error.
};

constexpr Route AcceptBody(Route route) {
  route.reads_body = true;
  return route;
}

std::span<const Route> GetClusterRoutes();
std::span<const Route> GetLatencyRoutes();
std::span<const Route> GetNodeRoutes();
std::span<const Route> GetPowerRoutes();
std::span<const Route> GetScheduleRoutes();
std::span<const Route> GetSettingsRoutes();
std::span<const Route> GetSnapshotRoutes();
std::span<const Route> GetStaticFileRoutes();
std::span<const Route> GetUnlistedRoutes();
std::span<const Route> GetVolumeRoutes();
std::vector<Route> GetAllRoutes();

std::string FormatApiJson(const nlohmann::ordered_json& value);
HttpResponse MakeApiResponse(std::string_view content_type, std::string body);
HttpResponse MakeApiResponse(const nlohmann::ordered_json& body);

// Builds a response body from the leader's current state.
using ApiView = Result<nlohmann::ordered_json> (*)(const Leader&, const ApiCall&);
// Validates a request and starts its operation.
using ApiCommand = Result<Future<Result<>>> (*)(Leader&, const ApiCall&);

Result<HttpResponse> RenderView(const ApiCall& call, ApiView view);
Result<nlohmann::ordered_json> ViewNothing(const Leader& leader, const ApiCall& call);
// Collects new reports and readings, unless the query has cached=true.
Result<Future<Result<>>> RefreshReports(Leader& leader, const ApiCall& call);
Task<Result<>> AwaitReports(const ApiCall& call);

template <ApiView kView>
Task<Result<HttpResponse>> ServeView(const ApiCall& call) {
  co_return RenderView(call, kView);
}

// Responds with `kView` after the operation has succeeded.
template <ApiCommand kCommand, ApiView kView = ViewNothing>
Task<Result<HttpResponse>> ServeCommand(const ApiCall& call) {
  const Result<Future<Result<>>> operation = kCommand(*call.controller.leader(), call);
  if (!operation) co_return ForwardError(operation);
  if (const Result<> result = co_await *operation; !result) co_return ForwardError(result);
  co_return RenderView(call, kView);
}

}  // namespace spindown
