#include <thread>

#include "base/result_macros.h"
#include "cli/client_commands.h"
#include "cli/client_options.h"
#include "cli/table.h"
#include "deployment/api_requests.h"

namespace spindown {
namespace {

constexpr Duration kPollInterval = 200ms;

struct CreateOptions : ClientOptions {
  std::vector<std::string> names;
  std::optional<uint32_t> wait_seconds;
};

struct SnapshotOptions : ClientOptions {
  std::string name;
};

Result<> CreateSnapshots(const CreateOptions& options) {
  for (const std::string& name : options.names) SPINDOWN_RETURN_IF_ERROR(SnapshotName::Parse(name));
  ApiRequest request = MakeSnapshotCreationRequest(options.names);
  if (options.wait_seconds) request.body["wait_seconds"] = *options.wait_seconds;
  return options.CallAndPrint(request, [](const ApiJson& response) {
    for (const ApiJson& snapshot : response.at("snapshots")) {
      fmt::print("{}\n", FormatValue(snapshot.at("nbd_uri")));
    }
  });
}

Result<> ListSnapshots(const SnapshotOptions& options) {
  const std::string parent = options.name.empty() ? "/v1" : GetVolumeTarget(options.name);
  return options.CallAndPrint({.target = parent + "/snapshots"}, [](const ApiJson& response) {
    fmt::print("{}", FormatTable(response.at("snapshots"), {{"VOLUME", "volume"},
                                                            {"NAME", "name"},
                                                            {"SIZE", "size_bytes", FormatSizeValue},
                                                            {"CREATED", "creation_time"},
                                                            {"LOST", "is_lost"},
                                                            {"NBD URI", "nbd_uri"}}));
  });
}

Result<> DeleteSnapshot(const SnapshotOptions& options) {
  SPINDOWN_ASSIGN_OR_RETURN(const SnapshotName name, SnapshotName::Parse(options.name));
  return options.CallAndPrint(MakeSnapshotDeletionRequest(name), [&](const ApiJson&) {
    fmt::print("Deleted snapshot {}.\n", options.name);
  });
}

Result<> RevertVolume(const SnapshotOptions& options) {
  SPINDOWN_ASSIGN_OR_RETURN(const SnapshotName name, SnapshotName::Parse(options.name));
  SPINDOWN_RETURN_IF_ERROR(options.Call(MakeRevertRequest(name)));
  const std::string target = GetVolumeTarget(name.volume_name);
  for (;; std::this_thread::sleep_for(kPollInterval)) {
    SPINDOWN_ASSIGN_OR_RETURN(const ApiJson volume, options.Call({.target = target}));
    SPINDOWN_ASSIGN_OR_RETURN(const ApiJson list, options.Call({.target = target + "/snapshots"}));
    for (const ApiJson& snapshot : list.at("snapshots")) {
      if (snapshot.at("name") != name.snapshot_name || snapshot.at("is_lost") == false) continue;
      return MakeError(ErrorCode::kIoError,
                       "snapshot {} was lost, so the revert is incomplete; delete the lost "
                       "snapshots to accept the partly reverted volume",
                       options.name);
    }
    if (volume.at("is_reverting") == true) continue;
    options.Print(volume, [&](const ApiJson&) { fmt::print("Reverted to {}.\n", options.name); });
    return {};
  }
}

void AddSnapshotArgument(ClientCommand<SnapshotOptions> added) {
  added.command.AddOption("SNAPSHOT", added.options.name, "VOLUME@NAME.").Require();
}

}  // namespace

void AddSnapshotCommand(Command root) {
  const Command group = root.AddSubcommand("snapshot", "Manage the snapshots of volumes.");
  auto [create, create_options] = AddClientCommand(
      group, "create", CreateSnapshots,
      "Take crash-consistent snapshots at one instant, and print their read-only NBD URIs.");
  create.AddOption("SNAPSHOT", create_options.names, "VOLUME@NAME, for up to 32 volumes.")
      .Require();
  create
      .AddOption("--wait", create_options.wait_seconds,
                 "Wait this long for the copy of each unfinished clone, or for a revert, and then "
                 "take the snapshots.")
      .SetValueName("SECONDS")
      .RequireRange(1, 3000);
  auto [list, list_options] =
      AddClientCommand(group, "list", ListSnapshots, "List snapshots, oldest first.");
  list.AddOption("VOLUME", list_options.name, "Only those of this volume.").RequirePathSegment();
  AddSnapshotArgument(AddClientCommand(group, "delete", DeleteSnapshot, "Delete a snapshot."));
  AddSnapshotArgument(AddClientCommand(
      group, "revert", RevertVolume,
      "Give a volume the contents of its snapshot again, unless a client is connected."));
}

}  // namespace spindown
