#include "deployment/cluster_shutdown.h"

#include <array>
#include <csignal>

#include "base/result_macros.h"
#include "deployment/cluster_access.h"
#include "deployment/etcd_memory_lock.h"
#include "deployment/power_commands.h"

namespace spindown {
namespace {

constexpr Duration kQuiesceTimeout = 5s;
constexpr Duration kExitTimeout = 20s;

// Shortens the next recovery. No promise depends on its success.
Result<> QuiesceCluster(const ClusterDirectory& directory) {
  SPINDOWN_ASSIGN_OR_RETURN(ApiClientOptions options, LoadApiClientOptions(directory));
  options.retry_timeout = 0s;
  options.response_timeout = kQuiesceTimeout;
  SPINDOWN_RETURN_IF_ERROR(ApiClient(options).Call(MakeQuiesceRequest()));
  return {};
}

}  // namespace

Result<> StopProcesses(const std::vector<ClusterProcess>& processes, int signal_number) {
  std::vector<std::unique_ptr<DetachedProcess>> handles;
  for (const ClusterProcess& process : processes) {
    if (auto handle = process.Find()) {
      handle->SendSignal(signal_number);
      handle->SendSignal(SIGCONT);
      handles.push_back(std::move(handle));
    }
  }
  const TimePoint deadline = std::chrono::steady_clock::now() + kExitTimeout;
  for (const auto& handle : handles) {
    if (!handle->WaitForExit(deadline - std::chrono::steady_clock::now())) {
      handle->SendSignal(SIGKILL);
    }
  }
  for (const auto& handle : handles) {
    if (!handle->WaitForExit(kExitTimeout)) {
      return MakeError(ErrorCode::kTimeout, "process {} did not exit after SIGKILL",
                       handle->process_id());
    }
  }
  return {};
}

Result<> StopCluster(const ClusterDirectory& directory) {
  std::ignore = QuiesceCluster(directory);
  // Controllers stop before nodes, so that they start no failover. The BMC simulator ends its nodes
  // unless it has crashed. etcd loses nothing to SIGKILL, whereas SIGTERM makes it wait for a
  // leadership transfer.
  const std::array outcomes = {StopProcesses(ListGatewayProcesses(directory), SIGTERM),
                               StopProcesses(ListControllerProcesses(directory), SIGTERM),
                               StopProcesses({GetBmcProcess(directory)}, SIGTERM),
                               StopProcesses(ListNodeProcesses(directory), SIGTERM),
                               StopProcesses(ListEtcdProcesses(directory), SIGKILL)};
  for (size_t index = 0; index < directory.GetEtcdAddresses().size(); ++index) {
    WaitForEtcdMemoryUnlock(directory.GetEtcdDirectory(index));
  }
  for (const Result<>& outcome : outcomes) SPINDOWN_RETURN_IF_ERROR(outcome);
  return {};
}

}  // namespace spindown
