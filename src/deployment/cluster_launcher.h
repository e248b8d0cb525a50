#pragma once

#include <csignal>
#include <functional>
#include <memory>
#include <vector>

#include "deployment/api_client.h"
#include "deployment/cluster_directory.h"
#include "deployment/cluster_processes.h"

namespace spindown {

// Starts those processes of a single-host cluster that are not running. Its destructor stops the
// processes that it started, unless KeepRunning was called. While it exists, SIGINT, SIGTERM and
// SIGHUP fail its waits instead of ending the caller. The caller holds the lock of LockCluster.
class ClusterLauncher {
 public:
  // `directory` must outlive the launcher.
  explicit ClusterLauncher(const ClusterDirectory& directory);
  ClusterLauncher(const ClusterLauncher&) = delete;
  ClusterLauncher& operator=(const ClusterLauncher&) = delete;
  ~ClusterLauncher();

  // Returns when every etcd member serves.
  Result<> StartEtcd(bool should_bootstrap);
  // Starts controllers, gateways, the BMC simulator and nodes. Returns when the API answers and
  // lists every gateway.
  Result<> StartServices();
  // Both require StartServices, and fail with kTimeout if only a node or a volume is at fault.
  // WaitForNodes fails with kCorrupt if every disk of the cluster has failed.
  Result<> WaitForNodes(const std::vector<NodeId>& nodes);
  // Does not wait for a volume with lost log records, and fails with kCorrupt if there is one.
  Result<> WaitForVolumes();

  void KeepRunning() { started_.clear(); }

 private:
  struct StartedProcess {
    ClusterProcess description;
    std::unique_ptr<DetachedProcess> handle;
  };

  Result<> WaitForFreeAddress(const ClusterProcess& process);
  Result<> StartProcesses(const std::vector<ClusterProcess>& processes);
  // Polls `check` until it succeeds, a started process exits, or `timeout` has passed.
  Result<> WaitUntil(Duration timeout, const std::function<Result<>()>& check);
  Result<> WaitForStatus(Duration timeout, const std::function<Result<>(const ApiJson&)>& check);

  const ClusterDirectory& directory_;
  TimePoint creation_time_;
  sigset_t interrupt_signals_{};
  sigset_t previous_signal_mask_{};
  std::vector<StartedProcess> started_;
};

}  // namespace spindown
