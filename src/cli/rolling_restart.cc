#include "cli/rolling_restart.h"

#include <algorithm>
#include <cstdlib>
#include <functional>
#include <thread>

#include "base/result_macros.h"
#include "runtime/posix/address.h"

namespace spindown {
namespace {

constexpr Duration kWaitTimeout = 10min;
constexpr Duration kPollInterval = 250ms;

std::string GetName(const ApiJson& object) { return object.at("name"); }

std::string GetTarget(const ApiJson& node) { return "/v1/nodes/" + GetName(node); }

// Polls `target` until `check` accepts the response.
Result<> WaitForResponse(ApiClient& client, const std::string& target,
                         const std::function<Result<>(const ApiJson&)>& check) {
  const TimePoint deadline = std::chrono::steady_clock::now() + kWaitTimeout;
  while (true) {
    SPINDOWN_ASSIGN_OR_RETURN(const ApiJson response, client.Call({.target = target}));
    const Result<> checked = check(response);
    if (checked) return {};
    if (std::chrono::steady_clock::now() >= deadline) {
      return MakeError(ErrorCode::kTimeout, "{} after {} minutes", checked.error().message,
                       kWaitTimeout / 1min);
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

Result<> WaitForFullRedundancy(ApiClient& client) {
  return WaitForResponse(client, "/v1/volumes", [](const ApiJson& response) -> Result<> {
    for (const ApiJson& volume : response.at("volumes")) {
      if (volume.at("state") == "recovering" || volume.at("redundancy") < volume.at("replicas")) {
        return MakeError(ErrorCode::kUnavailable, "volume {} is still degraded", GetName(volume));
      }
    }
    return {};
  });
}

Result<> RestartWithCommand(ApiClient& client, const std::string& target,
                            const std::string& command) {
  const std::string preparation = target + "/restart-preparation";
  SPINDOWN_ASSIGN_OR_RETURN(const ApiJson node, client.Call({"PUT", preparation}));
  if (node.at("is_restart_pending") == false) return {};  // It has powered off.
  SPINDOWN_ASSIGN_OR_RETURN(const HostPort address,
                            ParseHostPort(node.at("address").get<std::string>()));
  setenv("SPINDOWN_HOST", address.host.c_str(), 1);
  // NOLINTNEXTLINE(bugprone-command-processor): the user supplies the whole command.
  if (std::system(("exec >&2; " + command).c_str()) != 0) {
    std::ignore = client.Call({"DELETE", preparation});
    return MakeError(ErrorCode::kIoError, "--command failed for node {} on {}", GetName(node),
                     address.host);
  }
  return WaitForResponse(client, target, [&](const ApiJson& current) -> Result<> {
    if (current.at("boot_id") > node.at("boot_id") && current.at("power_state") != "failed" &&
        current.at("power_state") != "booting") {
      return {};
    }
    return MakeError(ErrorCode::kUnavailable, "node {} has not rejoined", GetName(node));
  });
}

}  // namespace

Result<> RestartNodesInTurn(ApiClient& client, const std::string& shell_command) {
  SPINDOWN_ASSIGN_OR_RETURN(const ApiJson response, client.Call({.target = "/v1/nodes"}));
  std::vector<ApiJson> nodes = response.at("nodes");
  for (const ApiJson& node : nodes) {
    if (shell_command.empty() && node.value("bmc_url", "").empty()) {
      return MakeError(ErrorCode::kConflict, "node {} has no BMC, so --command is required",
                       GetName(node));
    }
  }
  // An interrupted run can have left a preparation, which excludes any other.
  std::ranges::stable_partition(
      nodes, [](const ApiJson& node) { return node.at("is_restart_pending") == true; });
  for (const ApiJson& node : nodes) {
    SPINDOWN_ASSIGN_OR_RETURN(const ApiJson current, client.Call({.target = GetTarget(node)}));
    if (current.at("power_state") == "off") continue;
    fmt::print(stderr, "Restarting {}\n", GetName(node));
    if (shell_command.empty()) {
      SPINDOWN_RETURN_IF_ERROR(client.Call({"POST", GetTarget(node) + "/restart?graceful=true"}));
    } else {
      SPINDOWN_RETURN_IF_ERROR(RestartWithCommand(client, GetTarget(node), shell_command));
    }
  }
  return WaitForFullRedundancy(client);
}

}  // namespace spindown
