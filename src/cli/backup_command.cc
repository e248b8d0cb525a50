#include <algorithm>

#include "backup/backup.h"
#include "backup/restore.h"
#include "backup/verification.h"
#include "base/result_macros.h"
#include "cli/client_commands.h"
#include "cli/client_options.h"
#include "cli/table.h"

namespace spindown {
namespace {

struct CreateOptions : ClientOptions {
  backup::BackupOptions backup;
};

struct RestoreOptions : ClientOptions {
  backup::RestoreOptions restore;
};

struct VerifyOptions : ClientOptions {
  backup::VerificationOptions verification;
};

Result<> CreateBackup(const CreateOptions& options) {
  SPINDOWN_ASSIGN_OR_RETURN(const auto api, options.Connect());
  SPINDOWN_ASSIGN_OR_RETURN(const ApiJson result, backup::CreateBackup(*api, options.backup));
  options.Print(result, [](const ApiJson& response) {
    fmt::print("{}",
               FormatTable(response.at("backups"), {{"VOLUME", "volume"},
                                                    {"INCREMENTAL", "is_incremental"},
                                                    {"COPIED", "copied_bytes", FormatSizeValue},
                                                    {"FILE", "file"}}));
  });
  return {};
}

Result<> RestoreBackup(const RestoreOptions& options) {
  SPINDOWN_ASSIGN_OR_RETURN(const auto api, options.Connect());
  SPINDOWN_ASSIGN_OR_RETURN(const ApiJson result, backup::RestoreBackup(*api, options.restore));
  options.Print(
      result, [](const ApiJson& volume) { fmt::print("{}\n", FormatValue(volume.at("nbd_uri"))); });
  return {};
}

Result<> VerifyBackups(const VerifyOptions& options) {
  SPINDOWN_ASSIGN_OR_RETURN(const ApiJson result, backup::VerifyBackups(options.verification));
  const ApiJson& backups = result.at("backups");
  options.Print(result, [&](const ApiJson&) {
    fmt::print("{}",
               FormatTable(backups, {{"STATE", "state"}, {"FILE", "file"}, {"CAUSE", "cause"}}));
  });
  const auto failure_count = std::ranges::count_if(
      backups, [](const ApiJson& backup) { return backup.at("state") != "intact"; });
  if (failure_count == 0) return {};
  return MakeError(ErrorCode::kCorrupt,
                   "{} of {} backups are damaged or unverified; `backup create --full` starts a "
                   "new chain",
                   failure_count, backups.size());
}

void AddSourceOptions(Command command, std::string& volume_name, std::string& directory) {
  command.AddOption("VOLUME", volume_name, "The volume that was backed up.")
      .RequirePathSegment()
      .Require();
  command.AddOption("--from", directory, "The directory of `backup create`.")
      .SetValueName("DIRECTORY")
      .Require();
}

void AddCertificateOption(Command command, std::string& directory) {
  command
      .AddOption("--tls-certificates", directory,
                 "For a gateway with TLS: the directory from `credentials create --client`.")
      .SetValueName("DIRECTORY");
}

}  // namespace

void AddBackupCommand(Command root) {
  const Command group = root.AddSubcommand("backup", "Keep backups as chains of qcow2 files.");
  auto [create, creation] = AddClientCommand(
      group, "create", CreateBackup,
      "Copy what has changed since the last backup in a directory, or resume an interrupted one.");
  create.AddOption("VOLUME", creation.backup.volume_names, "Each 32 of them form one cut.")
      .Require();
  create.AddOption("--to", creation.backup.directory, "It gets a subdirectory for each volume.")
      .SetValueName("DIRECTORY")
      .Require();
  create.AddFlag("--full", creation.backup.is_full, "Copy everything, and so start a new chain.");
  create.AddOption("--jobs", creation.backup.job_count, "Disks that are read at a time.")
      .RequireRange(1, 256);
  AddCertificateOption(create, creation.backup.certificate_directory);

  auto [restore, options] = AddClientCommand(
      group, "restore", RestoreBackup, "Create a volume from a backup, and print its NBD URI.");
  AddSourceOptions(restore, options.restore.volume_name, options.restore.directory);
  restore.AddOption("--name", options.restore.new_name, "Of the new volume. Default: VOLUME.")
      .SetValueName("NAME");
  restore.AddOption("--number", options.restore.number,
                    "The number at the start of a backup's file name. Default: the newest.");
  restore
      .AddOption("--grant", options.restore.client_name,
                 "The TLS client that writes the new volume, and keeps its grant.")
      .SetValueName("CLIENT");
  AddCertificateOption(restore, options.restore.certificate_directory);

  auto [verify, check] = AddClientCommand(
      group, "verify", VerifyBackups,
      "Read the backups of a volume, and compare them with their checksums. Needs no cluster.");
  AddSourceOptions(verify, check.verification.volume_name, check.verification.directory);
  verify.AddOption("--number", check.verification.number,
                   "Only the backup with this number, and its backing files. Default: all.");
}

}  // namespace spindown
