#include <cstdlib>

#include "base/files.h"
#include "base/result_macros.h"
#include "base/text.h"
#include "cli/client_commands.h"
#include "cli/client_options.h"
#include "cli/table.h"
#include "deployment/credentials.h"
#include "runtime/posix/address.h"
#include "target/exporter.h"
#include "target/host_access.h"
#include "target/kernel_target.h"

namespace spindown {
namespace {

using target::ExportRecord;
using target::ExportStore;
using target::Protocol;

constexpr const char* kDefaultStateDirectory = "/var/lib/spindown-exports";
constexpr uint16_t kNvmePort = 4420;
constexpr uint16_t kIscsiPort = 3260;

struct ExportOptions : ClientOptions {
  static constexpr const char* kNameHelp = "Name of the volume.";

  std::string name;
  std::string state_directory = kDefaultStateDirectory;
  std::string protocol;
  std::string listen_address;
  std::vector<std::string> initiators;
  std::string secret_file;
  std::string gateway_address;
  std::string tls_directory;
  bool is_standby = false;
  bool should_take_over = false;
  bool should_keep_connections = false;
};

std::string MakeAbsolute(const std::string& path) {
  return path.empty() ? "" : std::filesystem::absolute(path).string();
}

// A boot has neither the environment nor the working directory of this command.
Result<target::ClusterAccess> GetClusterAccess(const ClientOptions& options) {
  const ClientOptions resolved = options.ResolveEnvironment();
  if (resolved.is_remote() && resolved.token_file.empty()) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "an export needs --token-file, which it reads again after a boot");
  }
  return target::ClusterAccess{MakeAbsolute(resolved.directory), resolved.endpoints,
                               MakeAbsolute(resolved.token_file), MakeAbsolute(resolved.ca_file)};
}

// Returns the name under which this host connects to targets, if it has one.
std::vector<std::string> GetLocalInitiators(Protocol protocol) {
  constexpr std::string_view kPrefix = "\nInitiatorName=";
  std::string name = target::ReadAttribute("/etc/nvme/hostnqn");
  if (protocol == Protocol::kIscsi) {
    const std::string text = "\n" + target::ReadAttribute("/etc/iscsi/initiatorname.iscsi");
    const size_t index = text.find(kPrefix);
    name = index == std::string::npos ? "" : text.substr(index + kPrefix.size());
  }
  if (name.empty()) return {};
  return {name.substr(0, name.find('\n'))};
}

std::string AddDefaultPort(const std::string& address, Protocol protocol) {
  if (ParseHostPort(address)) return address;
  return FormatHostPort({address.empty() ? "127.0.0.1" : address,
                         protocol == Protocol::kNvmeTcp ? kNvmePort : kIscsiPort});
}

// An omitted option keeps the value of the stored export.
Result<ExportRecord> BuildRecord(const ExportOptions& options, const ExportStore& store) {
  const Result<ExportRecord> stored = store.LoadRecord(options.name);
  if (!stored && !HasError(stored, ErrorCode::kNotFound)) return stored;
  ExportRecord record = stored.value_or(ExportRecord{.volume_name = options.name});
  if (!stored && options.protocol.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "a new export requires --protocol");
  }
  if (!options.protocol.empty()) {
    SPINDOWN_ASSIGN_OR_RETURN(record.protocol, ParseEnum<Protocol>(options.protocol));
  }
  if (!stored || !options.listen_address.empty()) {
    record.listen_address = AddDefaultPort(options.listen_address, record.protocol);
  }
  if (stored &&
      (stored->protocol != record.protocol || stored->listen_address != record.listen_address)) {
    return MakeError(ErrorCode::kConflict,
                     "this host exports volume {} over {} on {}; run `volume unexport` first",
                     options.name, FormatEnum(stored->protocol), stored->listen_address);
  }
  if (!options.initiators.empty()) record.initiators = options.initiators;
  if (record.initiators.empty()) record.initiators = GetLocalInitiators(record.protocol);
  if (!options.secret_file.empty()) {
    SPINDOWN_ASSIGN_OR_RETURN(record.secret, ReadSecret(options.secret_file));
  }
  if (!options.gateway_address.empty()) record.gateway_address = options.gateway_address;
  if (!options.tls_directory.empty()) record.tls_directory = MakeAbsolute(options.tls_directory);
  SPINDOWN_RETURN_IF_ERROR(target::ValidateRecord(record));
  return record;
}

Result<std::unique_ptr<ApiClient>> ConnectToCluster(const target::ClusterAccess& cluster) {
  return ClientOptions{cluster.directory, cluster.endpoints, cluster.token_file, cluster.ca_file}
      .Connect();
}

ApiJson DescribeExport(const ExportRecord& record) {
  return {{"volume", record.volume_name},
          {"protocol", FormatEnum(record.protocol)},
          {"role", record.is_active() ? "active" : "standby"},
          {"address", record.listen_address},
          {"target_name", record.GetTargetName()},
          {"uuid", record.GetUuid()},
          {"size_bytes", record.size},
          {"initiators", record.initiators},
          {"has_secret", !record.secret.empty()}};
}

void PrintExport(const ApiJson& description) {
  fmt::print("{}", FormatFields(description, {{"Volume", "volume"},
                                              {"Protocol", "protocol"},
                                              {"Role", "role"},
                                              {"Address", "address"},
                                              {"Target", "target_name"},
                                              {"UUID", "uuid"},
                                              {"Size", "size_bytes", FormatSizeValue},
                                              {"Initiators", "initiators"},
                                              {"Authentication", "has_secret"}}));
}

void EnableRestoration(const ExportOptions& options) {
  if (options.state_directory == kDefaultStateDirectory && target::IsSystemdRunning() &&
      target::RunProgram({"systemctl", "enable", "--now", "spindown-exports.timer"})) {
    return;
  }
  fmt::print(stderr,
             "Note: spindown-exports.timer does not cover this export. Run `spindown volume "
             "sync-exports` after each boot, and periodically.\n");
}

Result<> ExportVolume(const ExportOptions& options) {
  SPINDOWN_ASSIGN_OR_RETURN(const ExportStore store, ExportStore::Open(options.state_directory));
  target::ExportRequest request{.should_keep_connections = options.should_keep_connections};
  if (options.is_standby) request.role = target::Role::kStandby;
  if (options.should_take_over) request.role = target::Role::kTakeOver;
  SPINDOWN_ASSIGN_OR_RETURN(request.record, BuildRecord(options, store));
  const bool is_new = request.record.serial.empty();
  if (is_new || !options.directory.empty() || !options.endpoints.empty()) {
    SPINDOWN_ASSIGN_OR_RETURN(request.record.cluster, GetClusterAccess(options));
  }
  SPINDOWN_ASSIGN_OR_RETURN(const auto api, ConnectToCluster(request.record.cluster));
  SPINDOWN_ASSIGN_OR_RETURN(const ExportRecord record, target::ExportVolume(store, *api, request));
  if (is_new) EnableRestoration(options);
  options.Print(DescribeExport(record), PrintExport);
  return {};
}

Result<> UnexportVolume(const ExportOptions& options) {
  SPINDOWN_ASSIGN_OR_RETURN(const ExportStore store, ExportStore::Open(options.state_directory));
  SPINDOWN_ASSIGN_OR_RETURN(const ExportRecord record, store.LoadRecord(options.name));
  SPINDOWN_RETURN_IF_ERROR(target::RemoveExport(store, record));
  options.Print(ApiJson::object(), [&](const ApiJson&) {
    fmt::print("Removed the export of volume {}.\n", options.name);
  });
  return {};
}

Result<> ListExports(const ExportOptions& options) {
  SPINDOWN_ASSIGN_OR_RETURN(const ExportStore store, ExportStore::Open(options.state_directory));
  ApiJson exports = ApiJson::array();
  for (const std::string& name : store.ListNames()) {
    SPINDOWN_ASSIGN_OR_RETURN(const ExportRecord record, store.LoadRecord(name));
    exports.push_back(DescribeExport(record));
  }
  options.Print({{"exports", exports}}, [&](const ApiJson&) {
    fmt::print("{}", FormatTable(exports, {{"VOLUME", "volume"},
                                           {"PROTOCOL", "protocol"},
                                           {"ROLE", "role"},
                                           {"ADDRESS", "address"},
                                           {"TARGET", "target_name"}}));
  });
  return {};
}

Result<std::vector<std::string>> ListNames(const std::string& state_directory) {
  SPINDOWN_ASSIGN_OR_RETURN(const ExportStore store, ExportStore::Open(state_directory));
  return store.ListNames();
}

// It holds the lock for one export at a time, so that other commands need not wait for all.
Result<> SyncExport(const std::string& state_directory, const std::string& name) {
  SPINDOWN_ASSIGN_OR_RETURN(const ExportStore store, ExportStore::Open(state_directory));
  const Result<ExportRecord> stored = store.LoadRecord(name);
  if (HasError(stored, ErrorCode::kNotFound)) return {};
  if (!stored) return ForwardError(stored);
  SPINDOWN_ASSIGN_OR_RETURN(const auto api, ConnectToCluster(stored->cluster));
  SPINDOWN_ASSIGN_OR_RETURN(const ExportRecord record, target::SyncExport(store, *api, *stored));
  if (stored->is_active() && !record.is_active()) {
    fmt::print(stderr, "Volume {} was fenced, so its export is now a standby.\n", name);
  }
  return {};
}

Result<> SyncExports(const ExportOptions& options) {
  SPINDOWN_ASSIGN_OR_RETURN(const std::vector<std::string> names,
                            ListNames(options.state_directory));
  size_t failure_count = 0;
  for (const std::string& name : names) {
    const Result<> synced = SyncExport(options.state_directory, name);
    if (synced) continue;
    ++failure_count;
    fmt::print(stderr, "Export of volume {}: {}\n", name, synced.error().message);
  }
  if (failure_count == 0) return ListExports(options);
  return MakeError(ErrorCode::kUnavailable, "{} of {} exports failed", failure_count, names.size());
}

void AddStateDirectoryOption(ClientCommand<ExportOptions> added) {
  added.command
      .AddOption("--state-directory", added.options.state_directory,
                 "Where this host stores its exports.")
      .SetValueName("DIR");
}

// For a command that takes the cluster from the stored exports.
ClientCommand<ExportOptions> AddHostCommand(Command group, const std::string& name,
                                            Result<> (*action)(const ExportOptions&),
                                            const std::string& help) {
  Command command = group.AddSubcommand(name, help);
  ExportOptions& options = command.BindAction(action);
  AddStateDirectoryOption({command, options});
  command.AddFlag("--json", options.should_print_json, "Print JSON.");
  return {command, options};
}

}  // namespace

void AddExportCommands(Command volume_group) {
  auto [command, options] = AddNamedCommand(
      volume_group, "export", ExportVolume,
      "Serve a volume from this host's kernel over NVMe/TCP or iSCSI. A repetition applies the "
      "volume's size and the given options, and keeps the others.");
  constexpr auto kProtocolNames = GetEnumNames(Protocol{});
  command.AddOption("--protocol", options.protocol, "Required for a new export.")
      .SetValueName("PROTOCOL")
      .RequireChoice({kProtocolNames.begin(), kProtocolNames.end()});
  command
      .AddOption("--listen", options.listen_address,
                 "Default: 127.0.0.1, and port 4420 for NVMe/TCP or 3260 for iSCSI.")
      .SetValueName("IP[:PORT]");
  command
      .AddOption("--initiator", options.initiators,
                 "An NQN or IQN that may connect. Repeatable. Default: that of this host.")
      .SetValueName("NAME")
      .RequireSingleValue();
  command
      .AddOption("--secret-file", options.secret_file,
                 fmt::format("Require this DH-HMAC-CHAP key, or this CHAP password of the user {}.",
                             target::kChapUserName))
      .SetValueName("FILE");
  command
      .AddOption("--gateway", options.gateway_address, "Default: the gateway of the volume's URI.")
      .SetValueName("HOST:PORT");
  command
      .AddOption("--tls-certificates", options.tls_directory,
                 "Directory of an NBD client that has a grant for the volume.")
      .SetValueName("DIR");
  const Option standby = command.AddFlag("--standby", options.is_standby,
                                         "Offer a passive path, and do not open the volume.");
  command
      .AddFlag("--take-over", options.should_take_over,
               "Fence the volume's clients, such as the export of another host.")
      .Exclude(standby);
  command.AddFlag("--keep-connections", options.should_keep_connections,
                  "When an NVMe initiator is no longer allowed, do not interrupt the connections.");
  AddStateDirectoryOption({command, options});

  auto removal = AddHostCommand(volume_group, "unexport", UnexportVolume,
                                "Remove an export from this host. Its pending requests fail.");
  removal.command.AddOption("NAME", removal.options.name, ExportOptions::kNameHelp).Require();
  AddHostCommand(volume_group, "list-exports", ListExports, "List the exports of this host.");
  AddHostCommand(volume_group, "sync-exports", SyncExports,
                 "Restore this host's exports after a boot, and follow resizes and fences.");
}

}  // namespace spindown
