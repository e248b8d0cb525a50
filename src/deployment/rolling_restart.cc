#include "deployment/rolling_restart.h"

#include <algorithm>

#include "deployment/api_requests.h"

namespace spindown {
namespace {

constexpr Duration kWaitTimeout = 10min;
constexpr Duration kPollInterval = 250ms;

std::string GetName(const ApiJson& object) { return object.at("name"); }

// Polls `target` until `check` accepts the response.
Task<Result<>> WaitForResponse(ApiSession& session, std::string target,
                               std::function<Result<>(const ApiJson&)> check) {
  const TimePoint deadline = session.GetTime() + kWaitTimeout;
  while (true) {
    const Result<ApiJson> response = co_await session.Call({.target = target});
    if (!response) co_return ForwardError(response);
    const Result<> checked = check(*response);
    if (checked) co_return {};
    if (session.GetTime() >= deadline) {
      co_return MakeError(ErrorCode::kTimeout, "{} after {} minutes", checked.error().message,
                          kWaitTimeout / 1min);
    }
    co_await session.SleepFor(kPollInterval);
  }
}

Result<> CheckFullRedundancy(const ApiJson& response) {
  for (const ApiJson& volume : response.at("volumes")) {
    if (volume.at("state") == "recovering" || volume.at("redundancy") < volume.at("replicas")) {
      return MakeError(ErrorCode::kUnavailable, "volume {} is still degraded", GetName(volume));
    }
  }
  return {};
}

Task<Result<>> PrepareAndRestartDaemon(ApiSession& session, std::string target,
                                       DaemonRestarter restart_daemon) {
  const std::string preparation = target + "/restart-preparation";
  const Result<ApiJson> node = co_await session.Call({"PUT", preparation});
  if (!node) co_return ForwardError(node);
  if (node->at("is_restart_pending") == false) co_return {};  // It has powered off.
  if (Result<> restarted = restart_daemon(*node); !restarted) {
    std::ignore = co_await session.Call({"DELETE", preparation});
    co_return restarted;
  }
  const auto check_rejoined = [&](const ApiJson& current) -> Result<> {
    if (current.at("boot_id") > node->at("boot_id") && current.at("power_state") != "failed" &&
        current.at("power_state") != "booting") {
      return {};
    }
    return MakeError(ErrorCode::kUnavailable, "node {} has not rejoined", GetName(*node));
  };
  co_return co_await WaitForResponse(session, target, check_rejoined);
}

}  // namespace

Task<Result<>> RestartNodeGracefully(ApiSession& session, std::string node_name,
                                     DaemonRestarter restart_daemon) {
  const std::string target = GetNodeTarget(node_name);
  const Result<ApiJson> node = co_await session.Call({.target = target});
  if (!node) co_return ForwardError(node);
  if (node->at("power_state") == "off") co_return {};
  if (node->value("is_in_maintenance", false)) {
    session.ReportProgress("Skipping " + node_name + ", which is in maintenance");
    co_return {};
  }
  session.ReportProgress("Restarting " + node_name);
  if (restart_daemon) co_return co_await PrepareAndRestartDaemon(session, target, restart_daemon);
  const auto restarted = co_await session.Call({"POST", target + "/restart?graceful=true"});
  co_return restarted ? Result<>() : ForwardError(restarted);
}

Task<Result<>> RestartNodesInTurn(ApiSession& session, DaemonRestarter restart_daemon) {
  const Result<ApiJson> response = co_await session.Call({.target = "/v1/nodes"});
  if (!response) co_return ForwardError(response);
  std::vector<ApiJson> nodes = response->at("nodes");
  for (const ApiJson& node : nodes) {
    if (!restart_daemon && node.value("bmc_url", "").empty()) {
      co_return MakeError(ErrorCode::kConflict, "node {} has no BMC, so --command is required",
                          GetName(node));
    }
  }
  // An interrupted run can have left a preparation, which excludes any other.
  std::ranges::stable_partition(
      nodes, [](const ApiJson& node) { return node.at("is_restart_pending") == true; });
  for (const ApiJson& node : nodes) {
    Result<> restarted = co_await RestartNodeGracefully(session, GetName(node), restart_daemon);
    if (!restarted) co_return restarted;
  }
  co_return co_await WaitForResponse(session, "/v1/volumes", CheckFullRedundancy);
}

}  // namespace spindown
