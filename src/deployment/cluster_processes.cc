#include "deployment/cluster_processes.h"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>

#include "base/result_macros.h"
#include "base/text.h"
#include "deployment/server_definition.h"
#include "power/redfish/redfish.h"

namespace spindown {
namespace {

ClusterProcess MakeDaemon(const ClusterDirectory& directory, const std::string& name,
                          const std::string& role, const std::string& listen_address,
                          const std::vector<std::string>& role_arguments) {
  std::vector<std::string> arguments = {std::filesystem::read_symlink("/proc/self/exe"),
                                        "daemon",
                                        role,
                                        "--listen",
                                        listen_address,
                                        "--credentials",
                                        role == "etcd" ? directory.GetEtcdCredentialsDirectory()
                                                       : directory.GetDaemonCredentialsDirectory()};
  arguments.insert(arguments.end(), role_arguments.begin(), role_arguments.end());
  return {.name = name,
          .listen_address = listen_address,
          .specification = {.arguments = std::move(arguments),
                            .log_path = directory.GetLogPath(name),
                            .pid_path = directory.GetPidPath(name)}};
}

std::string JoinWithCommas(const std::vector<std::string>& values) {
  return fmt::to_string(fmt::join(values, ","));
}

}  // namespace

std::vector<ClusterProcess> ListEtcdProcesses(const ClusterDirectory& directory,
                                              bool should_bootstrap) {
  const std::vector<std::string> addresses = directory.GetEtcdAddresses();
  std::vector<ClusterProcess> processes(addresses.size());
  for (uint32_t index = 0; index < processes.size(); ++index) {
    processes[index] = MakeDaemon(
        directory, fmt::format("etcd{}", index + 1), "etcd", addresses[index],
        {"--dir", directory.GetEtcdDirectory(index), "--members", JoinWithCommas(addresses)});
    if (should_bootstrap) processes[index].specification.arguments.emplace_back("--bootstrap");
  }
  return processes;
}

std::vector<ClusterProcess> ListControllerProcesses(const ClusterDirectory& directory) {
  std::vector<ClusterProcess> processes(kControllerCount);
  for (uint32_t index = 0; index < processes.size(); ++index) {
    processes[index] =
        MakeDaemon(directory, fmt::format("controller{}", index + 1), "controller",
                   directory.GetControllerAddress(index),
                   {"--api-listen", directory.GetApiAddress(index), "--dir",
                    directory.GetControllerDirectory(index), "--config", directory.GetConfigPath(),
                    "--etcd", JoinWithCommas(directory.GetEtcdUrls())});
  }
  return processes;
}

std::vector<ClusterProcess> ListGatewayProcesses(const ClusterDirectory& directory) {
  std::vector<ClusterProcess> processes(directory.topology().gateway_count);
  for (uint32_t index = 0; index < processes.size(); ++index) {
    processes[index] = MakeDaemon(
        directory, fmt::format("gateway{}", index + 1), "gateway",
        directory.GetGatewayAddress(index),
        {"--config", directory.GetConfigPath(), "--etcd", JoinWithCommas(directory.GetEtcdUrls())});
  }
  return processes;
}

ClusterProcess GetBmcProcess(const ClusterDirectory& directory) {
  std::vector<std::string> arguments = {"--dir",        directory.GetBmcDirectory(),
                                        "--config",     directory.GetConfigPath(),
                                        "--rotate-log", directory.GetLogPath("bmc")};
  for (const auto& processes : {ListEtcdProcesses(directory), ListControllerProcesses(directory),
                                ListGatewayProcesses(directory)}) {
    for (const ClusterProcess& process : processes) {
      arguments.insert(arguments.end(), {"--rotate-log", process.specification.log_path});
    }
  }
  return MakeDaemon(directory, "bmc", "bmc", directory.GetBmcAddress(), arguments);
}

ClusterProcess GetNodeProcess(const ClusterDirectory& directory, NodeId node) {
  const std::string name = FormatNodeName(node);
  const std::string bmc_url = fmt::format("{}{}{}", directory.MakeUrl(directory.GetBmcAddress()),
                                          kRedfishSystemPrefix, name);
  ClusterProcess process = MakeDaemon(
      directory, name, "node", directory.GetNodeAddress(node),
      {"--name", name, "--dir", directory.GetNodeDirectory(node), "--bmc-url", bmc_url, "--config",
       directory.GetConfigPath(), "--etcd", JoinWithCommas(directory.GetEtcdUrls())});
  process.specification.pid_path = GetServerPidPath(directory.GetBmcDirectory(), name);
  return process;
}

Result<> DefineNode(const ClusterDirectory& directory, NodeId node) {
  ClusterProcess process = GetNodeProcess(directory, node);
  if (const std::string rack = directory.topology().GetRack(node); !rack.empty()) {
    process.specification.arguments.push_back("--rack=" + rack);
  }
  return SaveServerDefinition(directory.GetBmcDirectory(),
                              {.name = process.name,
                               .arguments = process.specification.arguments,
                               .log_file = process.specification.log_path});
}

Result<std::vector<NodeId>> ListDefinedNodes(const ClusterDirectory& directory) {
  SPINDOWN_ASSIGN_OR_RETURN(const auto definitions,
                            LoadServerDefinitions(directory.GetBmcDirectory()));
  std::vector<NodeId> nodes;
  for (const ServerDefinition& definition : definitions) {
    SPINDOWN_ASSIGN_OR_RETURN(nodes.emplace_back(), ParseNodeName(definition.name));
  }
  return nodes;
}

Result<> UndefineNode(const ClusterDirectory& directory, NodeId node) {
  const ClusterProcess process = GetNodeProcess(directory, node);
  if (const auto handle = process.Find()) handle->SendSignal(SIGKILL);
  return RemoveServerDefinition(directory.GetBmcDirectory(), process.name);
}

std::vector<ClusterProcess> ListNodeProcesses(const ClusterDirectory& directory) {
  std::vector<ClusterProcess> processes;
  for (const NodeId node : ListDefinedNodes(directory).value_or(std::vector<NodeId>())) {
    processes.push_back(GetNodeProcess(directory, node));
  }
  return processes;
}

bool IsAnyRunning(const std::vector<ClusterProcess>& processes) {
  return std::ranges::any_of(processes,
                             [](const auto& process) { return process.Find() != nullptr; });
}

bool IsClusterRunning(const ClusterDirectory& directory) {
  return IsAnyRunning(ListEtcdProcesses(directory)) ||
         IsAnyRunning(ListControllerProcesses(directory)) ||
         IsAnyRunning(ListGatewayProcesses(directory)) ||
         IsAnyRunning(ListNodeProcesses(directory)) || IsAnyRunning({GetBmcProcess(directory)});
}

}  // namespace spindown
