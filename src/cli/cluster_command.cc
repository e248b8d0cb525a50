#include "cli/cluster_command.h"

#include <numeric>

#include "base/config/settings.h"
#include "base/files.h"
#include "base/result_macros.h"
#include "cli/config_options.h"
#include "cli/table.h"
#include "deployment/cluster_access.h"
#include "deployment/cluster_launcher.h"
#include "deployment/cluster_shutdown.h"
#include "deployment/credentials.h"
#include "deployment/host_memory.h"
#include "metadata/cluster_record.h"
#include "metadata/failure_domain.h"

namespace spindown {
namespace {

constexpr uint32_t kDefaultNodeCount = 10;
constexpr uint32_t kMaxGatewayCount = 64;
constexpr uint32_t kMaxPort = 65535;

struct ClusterOptions {
  std::string directory;
  bool should_print_json = false;
};

struct UpOptions : ClusterOptions {
  std::optional<uint32_t> node_count;
  std::optional<uint32_t> rack_count;
  std::optional<uint32_t> gateway_count;
  std::optional<uint32_t> base_port;
  std::optional<uint32_t> internal_base_port;
  bool uses_tls = false;
  bool allows_local_users = false;
  ConfigOptions config;

  ClusterTopology OverrideTopology(const ClusterTopology& topology) const {
    return {.gateway_count = gateway_count.value_or(topology.gateway_count),
            .base_port = base_port.value_or(topology.base_port),
            .internal_base_port = internal_base_port.value_or(topology.internal_base_port),
            .uses_tls = uses_tls || topology.uses_tls,
            .allows_local_users = allows_local_users || topology.allows_local_users,
            .racks = topology.racks};
  }
};

// All nodes share the memory and the file system of one host.
Config MakeSingleHostDefaults(uint32_t node_count) {
  Config config;
  config.node.disk_count = 4;
  config.node.cache_size = SelectSharedCacheSize(GetHostMemorySize(), node_count);
  return config;
}

// A restarted cluster stays up without a damaged node or volume, because repairs need the API.
bool IsDamage(const Result<>& outcome) {
  return HasError(outcome, ErrorCode::kTimeout) || HasError(outcome, ErrorCode::kCorrupt);
}

Result<> LaunchCluster(const ClusterDirectory& directory, const Config& config,
                       const std::vector<NodeId>& nodes) {
  SPINDOWN_RETURN_IF_ERROR(directory.IssueMissingCertificate());
  SPINDOWN_RETURN_IF_ERROR(directory.SaveSettings(config));
  // Existing definitions are rewritten, because the directory or the binary may have moved.
  for (const NodeId node : nodes) SPINDOWN_RETURN_IF_ERROR(DefineNode(directory, node));
  const bool is_new_cluster = exists(directory.GetBootstrapMarkerPath());
  if (!is_new_cluster && !HasEtcdQuorumData(directory)) {
    return MakeError(ErrorCode::kCorrupt,
                     "a majority of the etcd members has lost its data; recover with "
                     "`spindown metadata restore --dir {}`",
                     directory.path().string());
  }

  fmt::print(stderr, "Starting {} nodes with {} disks each in {}\n", nodes.size(),
             config.node.disk_count, directory.path().string());
  ClusterLauncher launcher(directory);
  SPINDOWN_RETURN_IF_ERROR(launcher.StartEtcd(is_new_cluster));
  remove(directory.GetBootstrapMarkerPath());
  SPINDOWN_RETURN_IF_ERROR(launcher.StartServices());
  Result<> started = launcher.WaitForNodes(nodes);
  if (!started && (is_new_cluster || !IsDamage(started))) return started;
  if (!IsAnyRunning(ListNodeProcesses(directory))) {
    return MakeError(ErrorCode::kUnavailable, "no node is running");
  }
  Result<> serving = launcher.WaitForVolumes();
  if (!serving && (is_new_cluster || !IsDamage(serving))) return serving;
  launcher.KeepRunning();
  if (started && serving) return {};
  return MakeError(ErrorCode::kUnavailable, "{}{}the rest of the cluster is running",
                   started ? "" : started.error().message + "; ",
                   serving ? "" : serving.error().message + "; ");
}

Result<ClusterDirectory> CreateCluster(const UpOptions& options) {
  const uint32_t node_count = options.node_count.value_or(kDefaultNodeCount);
  SPINDOWN_ASSIGN_OR_RETURN(const Config config,
                            options.config.Apply(MakeSingleHostDefaults(node_count)));
  ClusterTopology topology = options.OverrideTopology({});
  SPINDOWN_ASSIGN_OR_RETURN(topology.racks,
                            MakeEqualRackLabels(node_count, options.rack_count.value_or(0)));
  SPINDOWN_ASSIGN_OR_RETURN(auto directory, ClusterDirectory::Create(options.directory, topology));
  std::vector<NodeId> nodes(node_count);
  std::iota(nodes.begin(), nodes.end(), 1);
  const Result<> launched = LaunchCluster(directory, config, nodes);
  if (launched) return directory;
  directory.Delete();
  return ForwardError(launched);
}

Result<> CheckConfigChange(const ClusterDirectory& directory, const Config& saved,
                           const Config& changed) {
  const auto get_layout = [](const Config& config) {
    return std::tie(config.node.disk_count, config.node.has_flash_log, config.disk.profile,
                    config.disk.capacity, config.disk.log_capacity, config.disk.extent_size);
  };
  if (get_layout(changed) != get_layout(saved)) {
    return MakeError(ErrorCode::kConflict,
                     "the count, profile and sizes of an existing cluster's disks cannot change");
  }
  if (FormatToml(changed) != FormatToml(saved) && IsClusterRunning(directory)) {
    return MakeError(ErrorCode::kConflict,
                     "the cluster is running with other settings; run `spindown cluster down`");
  }
  return {};
}

Result<> RestartCluster(const UpOptions& options, const ClusterDirectory& directory) {
  SPINDOWN_ASSIGN_OR_RETURN(const std::vector<NodeId> nodes, ListDefinedNodes(directory));
  const ClusterTopology& topology = directory.topology();
  if (options.allows_local_users && !topology.allows_local_users) {
    return MakeError(ErrorCode::kConflict,
                     "{} holds a cluster that was created without --allow-local-users; restart it "
                     "without that option",
                     options.directory);
  }
  if (options.OverrideTopology(topology) != topology ||
      options.node_count.value_or(nodes.size()) != nodes.size()) {
    return MakeError(ErrorCode::kConflict,
                     "{} holds a cluster with --nodes {} --gateways {} --base-port {} "
                     "--internal-base-port {}{}; restart it with only --dir",
                     options.directory, nodes.size(), topology.gateway_count, topology.base_port,
                     topology.internal_base_port, topology.uses_tls ? " --tls" : "");
  }
  if (options.rack_count && *options.rack_count != topology.CountRacks()) {
    return MakeError(ErrorCode::kConflict,
                     "{} holds a cluster with {} labelled racks; restart it without --racks",
                     options.directory, topology.CountRacks());
  }
  SPINDOWN_ASSIGN_OR_RETURN(const Config saved, directory.LoadSettings());
  SPINDOWN_ASSIGN_OR_RETURN(const Config config, options.config.Apply(saved));
  SPINDOWN_RETURN_IF_ERROR(CheckConfigChange(directory, saved, config));
  SPINDOWN_RETURN_IF_ERROR(LaunchCluster(directory, config, nodes));
  if (config.policy.name == saved.policy.name) return {};
  // A policy that was set through the API would otherwise take precedence.
  SPINDOWN_ASSIGN_OR_RETURN(const auto client_options, LoadApiClientOptions(directory));
  SPINDOWN_RETURN_IF_ERROR(
      ApiClient(client_options).Call({"PUT", "/v1/policy", {{"name", config.policy.name}}}));
  return {};
}

void PrintAddresses(const UpOptions& options, const ClusterDirectory& directory) {
  const std::string nbd_address = directory.GetGatewayAddress(0);
  const std::string api_url = directory.MakeUrl(directory.GetApiAddress(0));
  const std::string token_file = directory.GetCredentialsDirectory() / kReadOnlyTokenFile;
  if (options.should_print_json) {
    PrintJson(
        {{"nbd_address", nbd_address}, {"api_url", api_url}, {"read_only_token_file", token_file}});
  } else {
    fmt::print("The cluster serves NBD on {}. Dashboard and API: {}\nDashboard token: {}\n",
               nbd_address, api_url, token_file);
  }
}

Result<> RunClusterUp(const UpOptions& options) {
  SPINDOWN_RETURN_IF_ERROR(CreatePrivateDirectory(options.directory));
  SPINDOWN_ASSIGN_OR_RETURN(const auto lock, LockCluster(options.directory));
  Result<ClusterDirectory> directory = ClusterDirectory::Open(options.directory);
  if (directory) {
    SPINDOWN_RETURN_IF_ERROR(RestartCluster(options, *directory));
  } else if (HasError(directory, ErrorCode::kNotFound)) {
    directory = CreateCluster(options);
  }
  if (!directory) return ForwardError(directory);
  PrintAddresses(options, *directory);
  return {};
}

Result<> RunClusterDown(const ClusterOptions& options) {
  SPINDOWN_ASSIGN_OR_RETURN(const auto directory, ClusterDirectory::Open(options.directory));
  SPINDOWN_ASSIGN_OR_RETURN(const auto lock, LockCluster(options.directory));
  SPINDOWN_RETURN_IF_ERROR(StopCluster(directory));
  if (options.should_print_json) {
    PrintJson({{"directory", directory.path().string()}});
  } else {
    fmt::print("The cluster is stopped. Its data remains in {}\n", directory.path().string());
  }
  return {};
}

void AddClusterOptions(Command command, ClusterOptions& options) {
  command
      .AddOption("--dir", options.directory,
                 "Directory of the cluster's data, logs and credentials.")
      .SetValueName("DIR")
      .Require()
      .SetEnvironmentVariable("SPINDOWN_DIR");
  command.AddFlag("--json", options.should_print_json, "Print JSON.");
}

}  // namespace

void AddClusterCommand(Command root) {
  Command group = root.AddSubcommand("cluster", "Run a whole cluster on this host.");
  Command up = group.AddSubcommand(
      "up", "Create or restart a cluster on loopback, and return when it serves.");
  UpOptions& options = up.BindAction(RunClusterUp);
  const ClusterTopology topology;
  AddClusterOptions(up, options);
  up.AddOption("--nodes", options.node_count,
               fmt::format("Storage servers. Default: {}.", kDefaultNodeCount))
      .RequireRange(2, kMaxNodeCount);
  up.AddOption("--racks", options.rack_count, "Equal racks, in node order. Default: no labels.")
      .RequireRange(1, kMaxNodeCount);
  up.AddOption("--gateways", options.gateway_count,
               fmt::format("NBD gateways. Default: {}.", topology.gateway_count))
      .RequireRange(1, kMaxGatewayCount);
  up.AddOption("--base-port", options.base_port,
               fmt::format("Port of the first gateway. Default: {}.", topology.base_port))
      .RequireRange(1, kMaxPort - kMaxGatewayCount);
  up.AddOption("--internal-base-port", options.internal_base_port,
               fmt::format("First port on the cluster's own loopback address. Default: {}.",
                           topology.internal_base_port))
      .RequireRange(1, kMaxPort - (2 * kMaxNodeCount));
  up.AddFlag("--tls", options.uses_tls, "Require TLS on every connection, as between hosts.");
  up.AddFlag("--allow-local-users", options.allows_local_users,
             "Without --tls, open the volumes and etcd to every user of this host.")
      .SetEnvironmentVariable("SPINDOWN_ALLOW_LOCAL_USERS");
  options.config.AddShorthand(up, "--disks-per-node", "node.disk_count",
                              MakeSingleHostDefaults(kDefaultNodeCount));
  options.config.AddShorthand(up, "--disk-profile", "disk.profile");
  options.config.AddShorthand(up, "--policy", "policy.name");
  options.config.AddShorthand(up, "--time-scale", "cluster.time_scale");
  options.config.AddTo(up);

  Command down = group.AddSubcommand("down", "Stop every process of a cluster, and keep its data.");
  AddClusterOptions(down, down.BindAction(RunClusterDown));
}

}  // namespace spindown
