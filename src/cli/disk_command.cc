#include "base/result_macros.h"
#include "cli/blocking_session.h"
#include "cli/client_commands.h"
#include "cli/client_options.h"
#include "cli/loss_output.h"
#include "cli/table.h"
#include "deployment/api_requests.h"
#include "deployment/evacuation.h"
#include "device/posix/drive_format.h"

namespace spindown {
namespace {

struct ReplaceOptions : ClientOptions {
  std::string node_name;
  uint32_t disk_index = 0;
  bool is_done = false;
  bool is_destroyed = false;
  bool allows_single_copy = false;
};

struct FormatOptions {
  std::string device_path;
  bool should_erase_cluster_data = false;
};

std::string FormatPercentage(const ApiJson& fraction) {
  return fmt::format("{:.0f}%", 100 * fraction.get<double>());
}

void PrintDiskTable(const ApiJson& response) {
  fmt::print("{}",
             FormatTable(response.at("disks"), {{"NODE", "node"},
                                                {"DISK", "index"},
                                                {"IDENTITY", "identity"},
                                                {"STATE", "state"},
                                                {"SLOW", "is_slow"},
                                                {"WATTS", "watts"},
                                                {"SPIN-UPS", "spin_up_count"},
                                                {"HOMES", "home_count"},
                                                {"PLACED", "placed_bytes", FormatSizeValue},
                                                {"CAPACITY", "capacity_bytes", FormatSizeValue},
                                                {"LOG", "live_log_bytes", FormatSizeValue},
                                                {"LOG FILL", "log_fill_fraction", FormatPercentage},
                                                {"REPLACEMENT", "replacement"}}));
}

Result<> ListDisks(const ClientOptions& options) {
  return options.CallAndPrint({.target = "/v1/disks"}, PrintDiskTable);
}

Result<> ReplaceDisk(const ReplaceOptions& options) {
  if (options.allows_single_copy && !options.is_destroyed) {
    return MakeError(ErrorCode::kInvalidArgument, "--allow-single-copy requires --destroyed");
  }
  if (options.is_done && options.is_destroyed) {
    return MakeError(ErrorCode::kInvalidArgument, "--done excludes --destroyed");
  }
  const std::string disk_target = GetDiskTarget(options.node_name, options.disk_index);
  if (options.is_done) {
    const ApiRequest request = MakeReplacementEndRequest(options.node_name, options.disk_index);
    return options.CallAndPrint(request, [&](const ApiJson&) {
      fmt::print("Disk {} of {} is in service.\n", options.disk_index, options.node_name);
    });
  }
  ApiJson response = ApiJson::object();
  if (options.is_destroyed) {
    SPINDOWN_ASSIGN_OR_RETURN(
        response, options.Call(MakeDiskDestructionRequest(options.node_name, options.disk_index,
                                                          options.allows_single_copy)));
  } else {
    SPINDOWN_RETURN_IF_ERROR(RunInSession(options, [&](ApiSession& session) {
      return RunDiskDrain(session, options.node_name, options.disk_index);
    }));
  }
  SPINDOWN_ASSIGN_OR_RETURN(const ApiJson disk, options.Call({.target = disk_target}));
  response.update(disk);
  options.Print(response, [&](const ApiJson&) {
    if (options.is_destroyed) PrintLosses(response);
    fmt::print(
        "Disk {1} of {0} is not needed. Exchange it, and then run:\n"
        "  spindown node restart {0}\n"
        "  spindown disk replace {0} {1} --done\n",
        options.node_name, options.disk_index);
  });
  return {};
}

Result<> FormatDisk(const FormatOptions& options) {
  SPINDOWN_ASSIGN_OR_RETURN(const ScsiDrive drive, ScsiDrive::Open(options.device_path));
  SPINDOWN_RETURN_IF_ERROR(FormatDrive(drive, options.should_erase_cluster_data));
  fmt::print("Formatted {}. Pass it to `spindown daemon node {}`.\n", drive.name(),
             drive.is_nvme() ? "--log-device" : "--device");
  return {};
}

void AddFormatCommand(Command group) {
  Command command =
      group.AddSubcommand("format", "Erase a SCSI or NVMe device of this host for use by a node.");
  auto& options = command.BindAction(FormatDisk);
  command.AddOption("DEVICE", options.device_path, "A whole disk without a signature.").Require();
  command.AddFlag("--erase-cluster-data", options.should_erase_cluster_data,
                  "Also erase a disk that a node has used.");
}

}  // namespace

void AddDiskCommand(Command root) {
  const Command group = root.AddSubcommand("disk", "Format, list and replace disks.");
  AddFormatCommand(group);
  AddClientCommand(group, "list", ListDisks, "List the disks.");
  auto [command, options] = AddClientCommand(
      group, "replace", ReplaceDisk, "Move a disk's data away, so that it can be exchanged.");
  command.AddOption("NODE", options.node_name, "Name of the node.").RequirePathSegment().Require();
  command.AddOption("DISK", options.disk_index, "Index of the disk in `disk list`.").Require();
  command.AddFlag("--done", options.is_done,
                  "Return the exchanged disk to service, or cancel its replacement.");
  command.AddFlag("--destroyed", options.is_destroyed,
                  "The disk never returns: give up its copies instead of moving them, and list the "
                  "volumes that lose one.");
  command.AddFlag("--allow-single-copy", options.allows_single_copy, kAllowSingleCopyHelp);
}

}  // namespace spindown
