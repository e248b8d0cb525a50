#include <fmt/ranges.h>

#include "base/result_macros.h"
#include "base/text.h"
#include "cli/client_commands.h"
#include "cli/client_options.h"
#include "cli/status_output.h"
#include "cli/table.h"
#include "deployment/api_requests.h"

namespace spindown {
namespace {

struct VolumeOptions : ClientOptions, VolumeCreationArguments {
  static constexpr const char* kNameHelp = "Name of the volume.";

  std::string name;
  std::string size;
  bool allows_stale_reads = false;
  bool discards_snapshots = false;
  bool is_forced = false;
  std::string client_name;
  std::string snapshot_name;
  std::optional<uint32_t> iops;
  std::optional<std::string> bandwidth;
  std::string new_name;
  std::vector<std::string> labels;
  std::vector<std::string> removed_label_keys;
  std::string idempotency_key;
};

std::string FormatLabels(const ApiJson& labels) {
  ApiJson terms = ApiJson::array();
  for (const auto& [key, value] : labels.items()) {
    terms.push_back(key + "=" + value.get<std::string>());
  }
  return FormatValue(terms);
}

Result<> AddLabelsToRequest(const VolumeOptions& options, ApiRequest& request) {
  for (const std::string& key : options.removed_label_keys) request.body["labels"][key] = nullptr;
  for (const std::string& label : options.labels) {
    const size_t separator_index = label.find('=');
    if (separator_index == std::string::npos) {
      return MakeError(ErrorCode::kInvalidArgument, "invalid label {:?}: expected KEY=VALUE",
                       label);
    }
    request.body["labels"][label.substr(0, separator_index)] = label.substr(separator_index + 1);
  }
  return {};
}

// Adds the options that `create` and `clone` share.
Result<ApiRequest> CompleteCreationRequest(const VolumeOptions& options, ApiRequest request) {
  SPINDOWN_RETURN_IF_ERROR(AddLabelsToRequest(options, request));
  if (!options.idempotency_key.empty()) {
    request.body["idempotency_key"] = options.idempotency_key;
    request.is_idempotent = true;
  }
  return request;
}

void PrintVolume(const ApiJson& volume) {
  fmt::print("{}",
             FormatFields(volume, {{"Name", "name"},
                                   {"NBD URI", "nbd_uri"},
                                   {"Unique NBD URI", "unique_nbd_uri"},
                                   {"Size", "size_bytes", FormatSizeValue},
                                   {"Used", "used_bytes", FormatSizeValue},
                                   {"Thin", "is_thin"},
                                   {"Reserved", "reserved_bytes", FormatSizeValue},
                                   {"Out of space", "is_out_of_space"},
                                   {"Snapshots", "snapshot_count"},
                                   {"Snapshot data", "snapshot_bytes", FormatSizeValue},
                                   {"Being restored", "is_restoring"},
                                   {"Left to clone", "uncopied_clone_bytes", FormatSizeValue},
                                   {"Class", "class"},
                                   {"State", "state"},
                                   {"Manager", "manager"},
                                   {"Homes", "homes"},
                                   {"Loggers", "loggers"},
                                   {"Off-loaded", "offloaded_bytes", FormatSizeValue},
                                   {"Replicas", "replicas"},
                                   {"Intact copies", "redundancy"},
                                   {"Left to copy", "repair_bytes", FormatSizeValue},
                                   {"Repair", "repair_status"},
                                   {"Waits for", "blocked_reason"},
                                   {"IOPS limit", "iops_limit"},
                                   {"Bandwidth limit", "bandwidth_limit_bytes", FormatSizeValue},
                                   {"TLS clients", "allowed_clients"},
                                   {"Labels", "labels", FormatLabels}}));
}

void PrintVolumeWithConnections(const ApiJson& volume) {
  PrintVolume(volume);
  const ApiJson& connections = volume.at("connections");
  if (connections.is_null()) {
    fmt::print("\nThe connections are unknown, because etcd did not answer.\n");
  } else if (connections.empty()) {
    fmt::print("\nNo connections.\n");
  } else {
    fmt::print("\nConnections:\n{}", FormatTable(connections, {{"CLIENT", "client_address"},
                                                               {"TLS NAME", "client_name"},
                                                               {"WRITER", "is_writer"},
                                                               {"SINCE", "open_time"},
                                                               {"GATEWAY", "gateway"},
                                                               {"GATEWAY UP", "is_gateway_up"}}));
  }
}

void PrintUri(const ApiJson& volume) { fmt::print("{}\n", FormatValue(volume.at("nbd_uri"))); }

void PrintExplanation(const ApiJson& explanation) {
  fmt::print("{}\n{}\n",
             FormatFields(explanation, {{"State", "state"},
                                        {"Reason", "reason"},
                                        {"Last woken by", "last_wake_reason"},
                                        {"Waits for", "blocked_reason"},
                                        {"Watts", "watts"},
                                        {"Watts if always on", "always_on_watts"},
                                        {"Reads", "read_count"},
                                        {"Slow reads", "slow_read_count"},
                                        {"Stalled reads", "stalled_read_count"}}),
             FormatTable(explanation.at("disks"), {{"NODE", "node"},
                                                   {"DISK", "index"},
                                                   {"STATE", "state"},
                                                   {"CAUSE", "cause"},
                                                   {"TO RECLAIM", "pending_bytes", FormatSizeValue},
                                                   {"AWAKE FOR", "awake_volumes"}}));
  PrintEventTable(explanation);
}

Result<> CreateVolume(const VolumeOptions& options) {
  SPINDOWN_ASSIGN_OR_RETURN(const uint64_t size, ParseSize(options.size));
  SPINDOWN_ASSIGN_OR_RETURN(
      const ApiRequest request,
      CompleteCreationRequest(options, MakeVolumeCreationRequest(options.name, size, options)));
  return options.CallAndPrint(request, [](const ApiJson& volume) {
    if (volume.at("replicas") > 2) {
      fmt::print(stderr,
                 "Note: a write has two copies in the logs until reclaim has written it to the "
                 "{} homes, which can take hours.\n",
                 FormatValue(volume.at("replicas")));
    }
    PrintUri(volume);
  });
}

Result<> CloneVolume(const VolumeOptions& options) {
  SPINDOWN_ASSIGN_OR_RETURN(const SnapshotName origin, SnapshotName::Parse(options.snapshot_name));
  SPINDOWN_ASSIGN_OR_RETURN(
      const ApiRequest request,
      CompleteCreationRequest(options, MakeCloneRequest(origin, options.name)));
  return options.CallAndPrint(request, PrintUri);
}

Result<> ListVolumes(const VolumeOptions& options) {
  std::string path = "/v1/volumes";
  if (!options.labels.empty()) {
    path += "?labels=" + EncodeUrlComponent(fmt::format("{}", fmt::join(options.labels, ",")));
  }
  SPINDOWN_ASSIGN_OR_RETURN(const ApiJson response, options.FetchPages(path, "volumes"));
  options.Print(response, PrintVolumeTable);
  return {};
}

Result<> ShowVolume(const VolumeOptions& options) {
  return options.CallAndPrint({.target = GetVolumeTarget(options.name)},
                              PrintVolumeWithConnections);
}

Result<> ExplainVolume(const VolumeOptions& options) {
  return options.CallAndPrint({.target = GetVolumeTarget(options.name) + "/explanation"},
                              PrintExplanation);
}

Result<> ResizeVolume(const VolumeOptions& options) {
  SPINDOWN_ASSIGN_OR_RETURN(const uint64_t size, ParseSize(options.size));
  return options.CallAndPrint(MakeResizeRequest(options.name, size), PrintVolume);
}

Result<> SetVolumeClass(const VolumeOptions& options) {
  return options.CallAndPrint(MakeClassChangeRequest(options.name, options.volume_class),
                              PrintVolume);
}

Result<> SetReplicaCount(const VolumeOptions& options) {
  return options.CallAndPrint(MakeReplicaChangeRequest(options.name, options.replica_count),
                              PrintVolume);
}

Result<> SetVolumeLimit(const VolumeOptions& options) {
  if (!options.iops && !options.bandwidth) {
    return MakeError(ErrorCode::kInvalidArgument, "--iops or --bandwidth is required");
  }
  std::optional<uint64_t> bandwidth;
  if (options.bandwidth) {
    SPINDOWN_ASSIGN_OR_RETURN(bandwidth, ParseSize(*options.bandwidth));
  }
  return options.CallAndPrint(MakeLimitRequest(options.name, options.iops, bandwidth), PrintVolume);
}

Result<> LabelVolume(const VolumeOptions& options) {
  ApiRequest request{"PATCH", GetVolumeTarget(options.name)};
  SPINDOWN_RETURN_IF_ERROR(AddLabelsToRequest(options, request));
  if (request.body.is_null()) {
    return MakeError(ErrorCode::kInvalidArgument, "a label or --remove is required");
  }
  return options.CallAndPrint(request, PrintVolume);
}

Result<> RenameVolume(const VolumeOptions& options) {
  return options.CallAndPrint(MakeRenameRequest(options.name, options.new_name), PrintUri);
}

Result<> DeleteVolume(const VolumeOptions& options) {
  return options.CallAndPrint(
      MakeVolumeDeletionRequest(options.name, options.is_forced),
      [&](const ApiJson&) { fmt::print("Deleted volume {}.\n", options.name); });
}

Result<> FenceVolume(const VolumeOptions& options) {
  return options.CallAndPrint(MakeFenceRequest(options.name), PrintUri);
}

Result<> SleepVolume(const VolumeOptions& options) {
  return options.CallAndPrint(MakeSleepRequest(options.name), PrintVolume);
}

Result<> WakeVolume(const VolumeOptions& options) {
  return options.CallAndPrint(MakeWakeRequest(options.name), PrintVolume);
}

Result<> AcceptLoss(const VolumeOptions& options) {
  return options.CallAndPrint(MakeLossAcceptanceRequest(options.name, options.allows_stale_reads,
                                                        options.discards_snapshots),
                              PrintVolume);
}

Result<> GrantAccess(const VolumeOptions& options) {
  return options.CallAndPrint(MakeGrantRequest(options.name, options.client_name), PrintVolume);
}

Result<> RevokeAccess(const VolumeOptions& options) {
  return options.CallAndPrint(MakeRevocationRequest(options.name, options.client_name),
                              PrintVolume);
}

void AddSizeOption(ClientCommand<VolumeOptions> added) {
  added.command.AddOption("--size", added.options.size, "Bytes, or a size such as 10G.")
      .SetValueName("SIZE")
      .Require();
}

Option AddClassOption(ClientCommand<VolumeOptions> added, const std::string& name) {
  constexpr auto kClassNames = GetEnumNames(VolumeClass{});
  return added.command
      .AddOption(
          name, added.options.volume_class,
          "A standard volume may spin down. A spinning volume keeps one copy spinning, and a "
          "latency volume also keeps its other copies powered. The servers of an archive may "
          "power off.")
      .RequireChoice({kClassNames.begin(), kClassNames.end()});
}

void AddCreationOptions(ClientCommand<VolumeOptions> added) {
  added.command.AddOption("--label", added.options.labels, "A label of the new volume. Repeatable.")
      .SetValueName("KEY=VALUE")
      .RequireSingleValue();
  added.command
      .AddOption("--idempotency-key", added.options.idempotency_key,
                 "Also succeed if an earlier command with this key has created the volume, and "
                 "retry after a change of the leader.")
      .SetValueName("KEY");
}

void AddClientArgument(ClientCommand<VolumeOptions> added) {
  added.command.AddOption("CLIENT", added.options.client_name, "Common name of its certificate.")
      .RequirePathSegment()
      .Require();
}

}  // namespace

void AddVolumeCommand(Command root) {
  const Command group = root.AddSubcommand("volume", "Manage volumes.");
  auto create =
      AddNamedCommand(group, "create", CreateVolume, "Create a volume and print its NBD URI.");
  AddSizeOption(create);
  AddClassOption(create, "--class").SetValueName("CLASS");
  create.command
      .AddOption("--replicas", create.options.replica_count,
                 "Homes of each extent. A write has two copies in the logs until it is reclaimed, "
                 "also with three homes.")
      .RequireRange(2, 3);
  create.command.AddFlag(
      "--preallocate", create.options.should_preallocate,
      "Allocate every extent, so that every read reaches a disk. Such a volume is never thin.");
  create.command.AddFlag("--no-wait", create.options.should_return_immediately,
                         "Return before the volume's disks have spun up.");
  AddCreationOptions(create);
  auto clone = AddClientCommand(group, "clone", CloneVolume,
                                "Create a writable volume from a snapshot, and print its NBD URI.");
  clone.command.AddOption("SNAPSHOT", clone.options.snapshot_name, "VOLUME@NAME.").Require();
  clone.command.AddOption("NEW_NAME", clone.options.name, "Name of the new volume.").Require();
  AddCreationOptions(clone);

  auto list = AddClientCommand(group, "list", ListVolumes, "List the volumes.");
  list.command
      .AddOption("--label", list.options.labels, "Only the volumes with this label. Repeatable.")
      .SetValueName("KEY[=VALUE]")
      .RequireSingleValue();
  AddNamedCommand(group, "show", ShowVolume, "Show a volume.");
  AddNamedCommand(group, "explain", ExplainVolume,
                  "Show why a volume is awake or asleep, and what it costs.");
  AddLatencyCommand(group);
  AddSizeOption(AddNamedCommand(group, "resize", ResizeVolume, "Grow a volume."));
  AddClassOption(AddNamedCommand(group, "set-class", SetVolumeClass, "Change a volume's class."),
                 "CLASS")
      .Require();
  auto replicas =
      AddNamedCommand(group, "set-replicas", SetReplicaCount,
                      "Change a volume's replica count. Its homes follow in the background.");
  replicas.command.AddOption("COUNT", replicas.options.replica_count, "Homes of each extent.")
      .RequireRange(2, 3)
      .Require();
  auto limit = AddNamedCommand(group, "set-limit", SetVolumeLimit,
                               "Limit the sum of a volume's reads and writes. 0 removes a limit.");
  limit.command.AddOption("--iops", limit.options.iops, "Requests per second.").SetValueName("N");
  limit.command.AddOption("--bandwidth", limit.options.bandwidth, "Bytes per second, such as 50M.")
      .SetValueName("SIZE");
  auto label = AddNamedCommand(group, "label", LabelVolume, "Set or remove labels of a volume.");
  label.command.AddOption("LABEL", label.options.labels, "KEY=VALUE.");
  label.command
      .AddOption("--remove", label.options.removed_label_keys, "A label to remove. Repeatable.")
      .SetValueName("KEY")
      .RequireSingleValue();
  auto rename = AddNamedCommand(
      group, "rename", RenameVolume,
      "Rename a volume that has no client, and print its new NBD URI. No earlier URI works.");
  rename.command.AddOption("NEW_NAME", rename.options.new_name, "Its new name.").Require();
  auto deletion =
      AddNamedCommand(group, "delete", DeleteVolume,
                      "Delete a volume and its data, unless it has a client or a snapshot.");
  deletion.command.AddFlag("--force", deletion.options.is_forced,
                           "Delete it with its snapshots, even if clients are connected. The "
                           "origin of an unfinished clone is still refused.");
  AddNamedCommand(group, "fence", FenceVolume,
                  "Lock out every earlier client of a volume, and print its new NBD URI.");
  AddNamedCommand(group, "sleep", SleepVolume, "Put a volume to sleep.");
  AddNamedCommand(group, "wake", WakeVolume, "Spin up a volume's homes.");
  auto accept_loss = AddNamedCommand(
      group, "accept-loss", AcceptLoss,
      "Serve a volume again after both members of a log pair, or all homes, have lost its writes.");
  accept_loss.command
      .AddFlag("--allow-stale-reads", accept_loss.options.allows_stale_reads,
               "Confirm that any sector may return the data from before the lost writes.")
      .Require();
  accept_loss.command.AddFlag(
      "--discard-snapshots", accept_loss.options.discards_snapshots,
      "Also lose the snapshots that the missing log records may have changed. Without this flag, "
      "the command names them and fails. It always keeps the others.");
  AddClientArgument(
      AddNamedCommand(group, "grant", GrantAccess, "Allow a TLS client to open a volume."));
  AddClientArgument(
      AddNamedCommand(group, "revoke", RevokeAccess, "Withdraw a TLS client's access."));
  AddExportCommands(group);
}

}  // namespace spindown
