#pragma once

// The command lines of the processes of a single-host cluster.

#include <string>
#include <vector>

#include "deployment/cluster_directory.h"
#include "runtime/posix/detached_process.h"

namespace spindown {

struct ClusterProcess {
  std::string name;
  std::string listen_address;
  ProcessSpecification specification;

  // Returns null if the process is not running.
  std::unique_ptr<DetachedProcess> Find() const {
    return DetachedProcess::Find(specification.pid_path);
  }
};

std::vector<ClusterProcess> ListEtcdProcesses(const ClusterDirectory& directory,
                                              bool should_bootstrap = false);
std::vector<ClusterProcess> ListControllerProcesses(const ClusterDirectory& directory);
std::vector<ClusterProcess> ListGatewayProcesses(const ClusterDirectory& directory);
ClusterProcess GetBmcProcess(const ClusterDirectory& directory);

// The BMC simulator starts the nodes from these definitions.
Result<> DefineNode(const ClusterDirectory& directory, NodeId node);
// Also kills the process of the node, which is not found afterwards. Keeps its data.
Result<> UndefineNode(const ClusterDirectory& directory, NodeId node);
Result<std::vector<NodeId>> ListDefinedNodes(const ClusterDirectory& directory);
ClusterProcess GetNodeProcess(const ClusterDirectory& directory, NodeId node);
// Empty if the definitions are unreadable.
std::vector<ClusterProcess> ListNodeProcesses(const ClusterDirectory& directory);

bool IsAnyRunning(const std::vector<ClusterProcess>& processes);
// True if any process of the cluster is running.
bool IsClusterRunning(const ClusterDirectory& directory);

}  // namespace spindown
