#include "cli/credentials_command.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/result_macros.h"
#include "cli/daemon.h"
#include "deployment/credential_issuer.h"
#include "metadata/records.h"

namespace spindown {
namespace {

struct CredentialsOptions {
  std::string directory;
  std::vector<std::string> controllers;
  std::vector<std::string> hosts;
  std::vector<std::string> gateways;
  std::vector<std::string> clients;
};

struct RenewOptions {
  std::string directory;
  MetadataOptions metadata;
};

struct RotateOptions {
  std::string directory;
  std::string file_name;
  bool should_finish = false;
};

Result<> CreateCredentials(const CredentialsOptions& options) {
  SPINDOWN_RETURN_IF_ERROR(CreateClusterCredentials(options.directory));
  fmt::print("{}\n", options.directory);
  for (const bool is_controller : {false, true}) {
    for (const std::string& names : is_controller ? options.controllers : options.hosts) {
      SPINDOWN_ASSIGN_OR_RETURN(
          const auto directory,
          CreateHostCredentials(options.directory, absl::StrSplit(names, ','), is_controller));
      fmt::print("{}\n", directory.string());
    }
  }
  for (const std::string& names : options.gateways) {
    SPINDOWN_ASSIGN_OR_RETURN(
        const auto directory,
        CreateGatewayCredentials(options.directory, absl::StrSplit(names, ',')));
    fmt::print("{}\n", directory.string());
  }
  for (const std::string& name : options.clients) {
    SPINDOWN_ASSIGN_OR_RETURN(const auto directory,
                              CreateClientCredentials(options.directory, name));
    fmt::print("{}\n", directory.string());
  }
  return {};
}

Result<> RenewCertificates(const RenewOptions& options) {
  SPINDOWN_ASSIGN_OR_RETURN(const auto renewals, RenewCredentials(options.directory));
  const auto first_host = std::ranges::find_if(
      renewals, [](const auto& entry) { return !entry.first.starts_with(kGatewayNamePrefix); });
  if (options.metadata.endpoints.empty() || first_host == renewals.end()) {
    fmt::print("Renewed all certificates. Copy the directories of the hosts and the clients.\n");
    return {};
  }
  const auto host_directory = GetHostDirectory(options.directory, first_host->first);
  SPINDOWN_ASSIGN_OR_RETURN(const auto credentials, DaemonCredentials::Load(host_directory));
  EventLoop loop;
  SPINDOWN_ASSIGN_OR_RETURN(const auto metadata, options.metadata.Connect(loop, credentials));
  for (const auto& [host, renewal] : renewals) {
    const std::string key = MakeKey<CertificateRenewalRecord>(host);
    SPINDOWN_RETURN_IF_ERROR(loop.Run(metadata->Commit({.puts = {{key, EncodeRecord(renewal)}}})));
  }
  fmt::print("Renewed all certificates. {} hosts install theirs; copy those of the clients.\n",
             renewals.size());
  return {};
}

Result<> RotateSecret(const RotateOptions& options) {
  const auto rotate = options.should_finish ? FinishSecretRotation : StartSecretRotation;
  SPINDOWN_RETURN_IF_ERROR(rotate(options.directory, options.file_name));
  fmt::print(
      "Copy hosts/NAME/{} to each controller.{}\n", options.file_name,
      options.should_finish ? "" : " Once nothing uses the previous secret, repeat with --finish.");
  return {};
}

void AddDirectoryOption(Command command, std::string& directory) {
  command.AddOption("--dir", directory, "Directory of the credentials.")
      .SetValueName("DIR")
      .Require();
}

void AddCreateCommand(Command group) {
  Command command =
      group.AddSubcommand("create",
                          "Create the CAs, API tokens and BMC password if they are missing, issue "
                          "certificates, and print the directories.");
  CredentialsOptions& options = command.BindAction(CreateCredentials);
  AddDirectoryOption(command, options.directory);
  command
      .AddOption("--host", options.hosts,
                 "DNS names and IP addresses of one host of nodes or etcd.")
      .SetValueName("NAME[,NAME]");
  command.AddOption("--controller", options.controllers, "Like --host, and with the API tokens.")
      .SetValueName("NAME[,NAME]");
  command
      .AddOption("--gateway", options.gateways,
                 "Likewise for a host that runs only gateways, such as a hypervisor. Its "
                 "certificate opens the volumes, and neither etcd nor the control of the cluster.")
      .SetValueName("NAME[,NAME]");
  command.AddOption("--client", options.clients, "Name of an NBD client.").SetValueName("NAME");
}

void AddRenewCommand(Command group) {
  Command command = group.AddSubcommand(
      "renew", "Extend every certificate. With --etcd, the hosts install theirs by themselves.");
  RenewOptions& options = command.BindAction(RenewCertificates);
  AddDirectoryOption(command, options.directory);
  options.metadata.AddTo(command);
}

void AddRotateCommand(Command group) {
  Command command = group.AddSubcommand(
      "rotate", "Replace a token or the BMC password. The previous one stays valid.");
  RotateOptions& options = command.BindAction(RotateSecret);
  AddDirectoryOption(command, options.directory);
  command.AddOption("FILE", options.file_name, "File of the secret.")
      .RequireChoice({kSecretFiles.begin(), kSecretFiles.end()})
      .Require();
  command.AddFlag("--finish", options.should_finish, "Only revoke the previous secret.");
}

}  // namespace

void AddCredentialsCommand(Command root) {
  const Command group =
      root.AddSubcommand("credentials", "Create and renew certificates, tokens and passwords.");
  AddCreateCommand(group);
  AddRenewCommand(group);
  AddRotateCommand(group);
}

}  // namespace spindown
