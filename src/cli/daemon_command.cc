#include "cli/daemon_command.h"

#include "cli/daemon_roles.h"
#include "power/system_uuid.h"

namespace spindown {
namespace {

void AddListenerOptions(Command command, DaemonOptions& options, const std::string& help) {
  command.AddOption("--listen", options.listen_address, help).SetValueName("HOST:PORT").Require();
  AddCredentialsOption(command, options.credentials_directory);
}

void AddAdvertisedHostOption(Command command, DaemonOptions& options) {
  command.AddOption("--advertise-host", options.advertised_host, "Host that peers connect to.")
      .SetValueName("HOST");
}

void AddMemberOptions(Command command, DaemonOptions& options, const std::string& listen_help) {
  AddListenerOptions(command, options, listen_help);
  AddAdvertisedHostOption(command, options);
  options.metadata.AddTo(command).Require();
  options.config.AddTo(command);
}

void AddDirectoryOption(Command command, DaemonOptions& options) {
  command.AddOption("--dir", options.directory, "Data directory.").SetValueName("DIR").Require();
}

void AddNodeDaemon(Command group) {
  Command command = group.AddSubcommand("node", "Run a storage server, which joins the cluster.");
  auto& options = command.BindAction(RunNodeDaemon);
  AddDirectoryOption(command, options);
  AddMemberOptions(command, options, "Address for requests from other cluster members.");
  command.AddOption("--name", options.name, "Such as n07. Default: the next unused name.");
  command.AddOption("--rack", options.rack, "Label of the server's rack.");
  command.AddOption("--bmc-url", options.bmc_url, "Redfish ComputerSystem that powers the server.")
      .SetValueName("URL");
  command
      .AddOption("--system-uuid", options.system_uuid,
                 "UUID that the BMC must report. Default: that of SMBIOS.")
      .SetValueName("UUID")
      .SetEnvironmentVariable(kSystemUuidVariable);
  command.AddFlag("--take-over", options.should_take_over,
                  "Move the node to this address although the directory is empty or outdated, or "
                  "the previous address is silent.");
  command
      .AddOption("--device", options.device_paths,
                 "Formatted SCSI disks, in any order. Default: simulated disks.")
      .SetValueName("DEVICE");
  command
      .AddOption("--log-device", options.log_device_path,
                 "Formatted flash device, SCSI or NVMe, that holds only a log.")
      .SetValueName("DEVICE");
  options.config.AddShorthand(command, "--disks", "node.disk_count");
}

void AddControllerDaemon(Command group) {
  Command command = group.AddSubcommand("controller", "Run a controller and the HTTP API.");
  auto& options = command.BindAction(RunControllerDaemon);
  AddMemberOptions(command, options, "Address for heartbeats.");
  command.AddOption("--api-listen", options.api_listen_address, "Address of the HTTP API.")
      .SetValueName("HOST:PORT")
      .Require();
  command
      .AddOption("--dir", options.history_directory,
                 "Directory for this controller's copy of the latency history. Without it, the "
                 "controller stores none.")
      .SetValueName("DIR");
  command.AddOption("--bmc-user", options.bmc_user_name, "Redfish user name.");
  command.AddFlag("--allow-unverified-etcd", options.allows_unverified_etcd,
                  "Accept members that `daemon etcd` does not run. Damage to one can lose data.");
}

void AddGatewayDaemon(Command group) {
  Command command = group.AddSubcommand("gateway", "Run an NBD server.");
  auto& options = command.BindAction(RunGatewayDaemon);
  AddMemberOptions(command, options, "Address for NBD clients.");
  command
      .AddOption("--name", options.name,
                 "Unique name that survives a restart. Default: HOSTNAME/LISTEN_ADDRESS.")
      .SetValueName("NAME");
  command.AddFlag("--plaintext-nbd", options.is_nbd_plaintext,
                  "Serve every volume without TLS, on a loopback address.");
}

void AddBmcDaemon(Command group) {
  Command command = group.AddSubcommand("bmc", "Run the BMC simulator, which starts nodes.");
  auto& options = command.BindAction(RunBmcDaemon);
  AddDirectoryOption(command, options);
  AddListenerOptions(command, options, "Address of the Redfish service.");
  options.config.AddTo(command);
  command.AddOption("--server", options.server_name, "Redfish ID of the server that runs COMMAND.");
  command.AddOption("--rotate-log", options.other_log_files, "Also rotate this log file.")
      .SetValueName("FILE")
      .RequireSingleValue();
  command.AddOption("COMMAND", options.server_arguments, "Command line of a node, after --.");
}

void AddEtcdDaemon(Command group) {
  Command command = group.AddSubcommand("etcd", "Run an etcd member, once it can vote safely.");
  auto& options = command.BindAction(RunEtcdDaemon);
  AddDirectoryOption(command, options);
  AddListenerOptions(command, options, "IP address for clients. Peers use the next port.");
  AddAdvertisedHostOption(command, options);
  command.AddOption("--members", options.member_addresses, "Client addresses of all members.")
      .SetValueName("HOST:PORT[,...]")
      .Require();
  command.AddFlag("--bootstrap", options.should_bootstrap, "First start of a new etcd cluster.");
  command
      .AddOption("--destroyed-member", options.destroyed_member_address,
                 "A member whose data is lost. Start without its answer, and replace it if "
                 "--members omits it.")
      .SetValueName("HOST:PORT");
  command.AddFlag("--allow-unlocked-memory", options.allows_unlocked_memory,
                  "Start under a low RLIMIT_MEMLOCK. Damage to this member can then spread.");
  command.AddFlag("--allow-single-member", options.allows_single_member,
                  "Bootstrap with one member. A rollback of its disk can then cause stale reads.");
}

void AddEtcdProxyDaemon(Command group) {
  Command command = group.AddSubcommand(
      "etcd-proxy", "Serve one etcd member to gateways, with only the operations that they need.");
  auto& options = command.BindAction(RunEtcdProxyDaemon);
  AddListenerOptions(command, options, "Address for gateways, which name it in their --etcd.");
  options.metadata.AddTo(command).Require();
}

}  // namespace

void AddDaemonCommand(Command root) {
  const Command group = root.AddSubcommand("daemon", "Run one cluster process in the foreground.");
  AddNodeDaemon(group);
  AddControllerDaemon(group);
  AddGatewayDaemon(group);
  AddBmcDaemon(group);
  AddEtcdDaemon(group);
  AddEtcdProxyDaemon(group);
}

}  // namespace spindown
