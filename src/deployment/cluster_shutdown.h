#pragma once

#include <vector>

#include "deployment/cluster_processes.h"

namespace spindown {

// Sends `signal_number` to the running processes, and SIGKILL to those that do not exit in time.
// Fails with kTimeout if one survives that.
Result<> StopProcesses(const std::vector<ClusterProcess>& processes, int signal_number);

// Seals the logs if the cluster serves, and then ends each of its processes.
// The caller holds the lock of LockCluster.
Result<> StopCluster(const ClusterDirectory& directory);

}  // namespace spindown
