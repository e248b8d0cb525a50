#pragma once

#include <string>
#include <vector>

#include "cli/config_options.h"
#include "cli/daemon.h"
#include "power/redfish/redfish_client.h"

namespace spindown {

struct DaemonOptions {
  std::string listen_address;
  std::string advertised_host;
  std::string credentials_directory;
  std::string directory;
  MetadataOptions metadata;
  ConfigOptions config;
};

struct NodeDaemonOptions : DaemonOptions {
  std::string name;
  std::string rack;
  std::string bmc_url;
  std::string system_uuid;
  std::vector<std::string> device_paths;
  std::string log_device_path;
  bool should_take_over = false;
};

struct ControllerDaemonOptions : DaemonOptions {
  std::string api_listen_address;
  std::string history_directory;
  std::string bmc_user_name = BmcCredentials().user_name;
  bool allows_unverified_etcd = false;
};

struct GatewayDaemonOptions : DaemonOptions {
  std::string name;
  bool is_nbd_plaintext = false;
};

struct BmcDaemonOptions : DaemonOptions {
  std::string server_name = "1";
  std::vector<std::string> server_arguments;
  std::vector<std::string> other_log_files;
};

struct EtcdDaemonOptions : DaemonOptions {
  std::string member_addresses;
  bool should_bootstrap = false;
  std::string destroyed_member_address;
  bool allows_unlocked_memory = false;
  bool allows_single_member = false;
};

// Each assembles one cluster process, and runs it until it fails or is told to exit.
Result<> RunNodeDaemon(const NodeDaemonOptions& options);
Result<> RunControllerDaemon(const ControllerDaemonOptions& options);
Result<> RunGatewayDaemon(const GatewayDaemonOptions& options);
Result<> RunBmcDaemon(const BmcDaemonOptions& options);
Result<> RunEtcdDaemon(const EtcdDaemonOptions& options);
Result<> RunEtcdProxyDaemon(const DaemonOptions& options);

}  // namespace spindown
