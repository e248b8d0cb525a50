#include <cstdlib>

#include "base/result_macros.h"
#include "base/text.h"
#include "cli/blocking_session.h"
#include "cli/client_commands.h"
#include "cli/client_options.h"
#include "cli/loss_output.h"
#include "cli/status_output.h"
#include "deployment/api_requests.h"
#include "deployment/cluster_access.h"
#include "deployment/cluster_launcher.h"
#include "deployment/evacuation.h"
#include "deployment/rolling_restart.h"
#include "runtime/posix/address.h"

namespace spindown {
namespace {

struct NodeCommandOptions : ClientOptions {
  static constexpr const char* kNameHelp = "Name of the node, such as n01.";

  std::string name;
  bool should_return_immediately = false;
  bool is_destroyed = false;
  bool allows_single_copy = false;
};

struct RollingRestartOptions : ClientOptions {
  std::string restart_command;
};

struct MaintenanceOptions : ClientOptions {
  std::string name;
  std::string rack;
};

void PrintNode(const ApiJson& node) { PrintNodeTable({{"nodes", ApiJson::array({node})}}); }

Result<> ListNodes(const ClientOptions& options) {
  return options.CallAndPrint({.target = "/v1/nodes"}, PrintNodeTable);
}

Result<> AddNode(const ClientOptions& options) {
  if (options.is_remote()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "`node add` requires --dir; on another host, run `spindown daemon node`");
  }
  SPINDOWN_RETURN_IF_ERROR(options.Call({.target = "/v1/health"}));
  SPINDOWN_ASSIGN_OR_RETURN(const auto lock, LockCluster(options.directory));
  SPINDOWN_ASSIGN_OR_RETURN(const auto directory, ClusterDirectory::Open(options.directory));
  SPINDOWN_ASSIGN_OR_RETURN(const NodeId node, FindUnusedNodeId(directory));
  SPINDOWN_RETURN_IF_ERROR(DefineNode(directory, node));
  ClusterLauncher launcher(directory);
  SPINDOWN_RETURN_IF_ERROR(launcher.StartServices());
  launcher.KeepRunning();
  SPINDOWN_RETURN_IF_ERROR(launcher.WaitForNodes({node}));
  return options.CallAndPrint({.target = GetNodeTarget(FormatNodeName(node))}, PrintNode);
}

Result<> DrainNode(const NodeCommandOptions& options) {
  if (options.should_return_immediately) {
    return options.CallAndPrint(MakeDrainRequest(options.name), PrintNode);
  }
  SPINDOWN_RETURN_IF_ERROR(RunInSession(
      options, [&](ApiSession& session) { return RunNodeDrain(session, options.name); }));
  return options.CallAndPrint({.target = GetNodeTarget(options.name)}, PrintNode);
}

Result<> UndrainNode(const NodeCommandOptions& options) {
  return options.CallAndPrint(MakeUndrainRequest(options.name), PrintNode);
}

Result<> RemoveNode(const NodeCommandOptions& options) {
  if (options.allows_single_copy && !options.is_destroyed) {
    return MakeError(ErrorCode::kInvalidArgument, "--allow-single-copy requires --destroyed");
  }
  ApiJson response = ApiJson::object();
  if (options.is_destroyed) {
    SPINDOWN_ASSIGN_OR_RETURN(response, options.Call(MakeNodeDestructionRequest(
                                            options.name, options.allows_single_copy)));
  } else {
    SPINDOWN_RETURN_IF_ERROR(RunInSession(
        options, [&](ApiSession& session) { return RunNodeRemoval(session, options.name); }));
  }
  options.Print(response, [&](const ApiJson&) {
    if (options.is_destroyed) PrintLosses(response);
    fmt::print("Removed node {}.\n", options.name);
  });
  if (options.is_remote()) return {};
  SPINDOWN_ASSIGN_OR_RETURN(const NodeId node, ParseNodeName(options.name));
  SPINDOWN_ASSIGN_OR_RETURN(const auto directory, ClusterDirectory::Open(options.directory));
  return UndefineNode(directory, node);
}

Result<> RestartNode(const NodeCommandOptions& options) {
  return options.CallAndPrint(MakeRestartRequest(options.name), PrintNode);
}

Result<> CutNodePower(const NodeCommandOptions& options) {
  return options.CallAndPrint(MakePowerCutRequest(options.name), PrintNode);
}

template <bool kShouldStart>
Result<> SetMaintenance(const MaintenanceOptions& options) {
  if (options.name.empty() == options.rack.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "give either a node NAME or --rack");
  }
  std::vector<std::string> names = {options.name};
  if (!options.rack.empty()) {
    SPINDOWN_ASSIGN_OR_RETURN(const ApiJson list, options.Call({.target = "/v1/nodes"}));
    names.clear();
    for (const ApiJson& node : list.at("nodes")) {
      if (node.at("rack") == options.rack) names.push_back(node.at("name"));
    }
  }
  if (names.empty()) {
    return MakeError(ErrorCode::kNotFound, "no node is in rack {:?}", options.rack);
  }
  ApiJson nodes = ApiJson::array();
  for (const std::string& name : names) {
    SPINDOWN_ASSIGN_OR_RETURN(ApiJson node, options.Call({kShouldStart ? "PUT" : "DELETE",
                                                          GetNodeTarget(name) + "/maintenance"}));
    nodes.push_back(std::move(node));
  }
  options.Print({{"nodes", std::move(nodes)}}, PrintNodeTable);
  return {};
}

void AddMaintenanceCommand(Command group, const std::string& name,
                           Result<> (*action)(const MaintenanceOptions&), const std::string& help) {
  auto [command, options] = AddClientCommand(group, name, action, help);
  command.AddOption("NAME", options.name, NodeCommandOptions::kNameHelp).RequirePathSegment();
  command.AddOption("--rack", options.rack, "Every node with this rack label.")
      .SetValueName("LABEL");
}

Result<> RunRestartCommand(const std::string& command, const ApiJson& node) {
  SPINDOWN_ASSIGN_OR_RETURN(const HostPort address,
                            ParseHostPort(node.at("address").get<std::string>()));
  setenv("SPINDOWN_HOST", address.host.c_str(), 1);
  // NOLINTNEXTLINE(bugprone-command-processor): the user supplies the whole command.
  if (std::system(("exec >&2; " + command).c_str()) == 0) return {};
  return MakeError(ErrorCode::kIoError, "--command failed for node {} on {}",
                   node.at("name").get<std::string>(), address.host);
}

Result<> RunRollingRestart(const RollingRestartOptions& options) {
  DaemonRestarter restart_daemon;
  if (!options.restart_command.empty()) {
    restart_daemon = std::bind_front(RunRestartCommand, options.restart_command);
  }
  SPINDOWN_RETURN_IF_ERROR(RunInSession(
      options, [&](ApiSession& session) { return RestartNodesInTurn(session, restart_daemon); }));
  return ListNodes(options);
}

}  // namespace

void AddNodeCommand(Command root) {
  const Command group = root.AddSubcommand("node", "Manage storage servers.");
  AddClientCommand(group, "list", ListNodes, "List the nodes.");
  AddClientCommand(group, "add", AddNode, "Start one more node in a cluster on this host.");
  auto drain = AddNamedCommand(group, "drain", DrainNode, "Migrate all data away from a node.");
  drain.command.AddFlag("--no-wait", drain.options.should_return_immediately,
                        "Return before the migration has finished.");
  AddNamedCommand(
      group, "undrain", UndrainNode,
      "Cancel a drain, a removal or a pending restart, so that the node holds data again.");
  auto remove =
      AddNamedCommand(group, "remove", RemoveNode, "Drain a node, and then remove it permanently.");
  remove.command.AddFlag("--destroyed", remove.options.is_destroyed,
                         "The node never returns: give up its copies instead of draining it, and "
                         "list the volumes that lose one.");
  remove.command.AddFlag("--allow-single-copy", remove.options.allows_single_copy,
                         kAllowSingleCopyHelp);
  AddNamedCommand(group, "restart", RestartNode, "Power-cycle a node and wait until it rejoins.");
  auto rolling = AddClientCommand(group, "rolling-restart", RunRollingRestart,
                                  "Restart each powered node, once it holds no needed copy.");
  rolling.command
      .AddOption("--command", rolling.options.restart_command,
                 "Shell command that restarts the daemon on the host $SPINDOWN_HOST. Default: a "
                 "reset through the BMC.")
      .SetValueName("COMMAND");
  AddMaintenanceCommand(
      group, "start-maintenance", SetMaintenance<true>,
      "Declare a server or a rack in maintenance or unpowered. It keeps its data.");
  AddMaintenanceCommand(group, "end-maintenance", SetMaintenance<false>,
                        "Return a server or a rack to service.");
  AddNamedCommand(group, "power-cut", CutNodePower,
                  "Inject a power cut, which loses or tears the node's unsynced writes.");
}

}  // namespace spindown
