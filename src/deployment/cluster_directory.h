#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/config/config.h"
#include "base/identifiers.h"
#include "base/result.h"
#include "runtime/posix/file_descriptor.h"

namespace spindown {

inline constexpr uint32_t kEtcdMemberCount = 3;
inline constexpr uint32_t kControllerCount = 2;

// The parameters of a single-host cluster that are fixed at its creation.
struct ClusterTopology {
  uint32_t gateway_count = 1;
  uint32_t base_port = 10809;
  // Below Linux's range of ephemeral ports, so that no outgoing connection takes one of them.
  uint32_t internal_base_port = 24000;
  bool uses_tls = false;
  bool allows_local_users = false;  // Has no effect with `uses_tls`.
  std::vector<std::string> racks;   // The label of each initial node. Empty without labels.

  // True if etcd requires a certificate, and NBD and RPC check the user of their peers.
  bool IsPrivate() const { return !uses_tls && !allows_local_users; }
  size_t CountRacks() const;
  // Added nodes join the racks in turn.
  std::string GetRack(NodeId node) const;
  bool operator==(const ClusterTopology&) const = default;
};

// The files and addresses of a single-host cluster; see docs/design/formats/cluster-directory.md.
//
// Gateways listen on 127.0.0.1. All other processes listen on a loopback address that derives from
// the base port, so clusters with different base ports never compete for an internal port.
class ClusterDirectory {
 public:
  // Fails with kNotFound if `path` holds no cluster.
  static Result<ClusterDirectory> Open(const std::filesystem::path& path);
  // Refuses a directory with entries that a cluster would overwrite.
  static Result<ClusterDirectory> Create(const std::filesystem::path& path,
                                         const ClusterTopology& topology);
  // Undoes Create, and deletes all data. Keeps the logs.
  void Delete() const;

  // Creates the credentials of this host if the cluster needs them and has none.
  Result<> IssueMissingCertificate() const;
  Result<Config> LoadSettings() const;
  // Also converts the directory to the current format version.
  Result<> SaveSettings(const Config& config) const;

  const std::filesystem::path& path() const { return path_; }
  const ClusterTopology& topology() const { return topology_; }

  std::filesystem::path GetConfigPath() const { return path_ / "cluster-settings.toml"; }
  std::filesystem::path GetCredentialsDirectory() const { return path_ / "credentials"; }
  std::filesystem::path GetDaemonCredentialsDirectory() const;
  std::filesystem::path GetEtcdCredentialsDirectory() const;
  std::filesystem::path GetBmcDirectory() const { return path_ / "bmc"; }
  std::filesystem::path GetControllerDirectory(uint32_t index) const {
    return path_ / "controllers" / std::to_string(index + 1);
  }
  std::filesystem::path GetEtcdDirectory(uint32_t index) const;
  std::filesystem::path GetNodeDirectory(NodeId node) const;
  std::filesystem::path GetLogPath(const std::string& process_name) const;
  std::filesystem::path GetPidPath(const std::string& process_name) const;
  // This file exists from Create until etcd has first served.
  std::filesystem::path GetBootstrapMarkerPath() const { return path_ / "etcd" / "bootstrap"; }
  // This file exists while `metadata restore` has not finished.
  std::filesystem::path GetRestoreMarkerPath() const { return path_ / "etcd" / "restore"; }

  std::vector<std::string> GetEtcdAddresses() const;
  std::string GetControllerAddress(uint32_t index) const;
  std::string GetApiAddress(uint32_t index) const;
  std::string GetBmcAddress() const;
  std::string GetNodeAddress(NodeId node) const;
  std::string GetGatewayAddress(uint32_t index) const;
  std::string MakeUrl(const std::string& address) const;
  std::vector<std::string> GetEtcdUrls() const;

 private:
  ClusterDirectory(const std::filesystem::path& path, const ClusterTopology& topology);

  std::vector<std::filesystem::path> ListStatePaths() const;
  std::string GetInternalHost() const;
  std::string GetInternalAddress(uint32_t port_offset) const;
  Result<> CreateFiles() const;
  Result<> WriteTopology() const;

  std::filesystem::path path_;
  ClusterTopology topology_;
  bool has_saved_defaults_ = false;
};

// Excludes the other commands that start or stop the processes of the cluster in `directory`, until
// the result is destroyed. Blocks while one of them holds the lock.
Result<FileDescriptor> LockCluster(const std::filesystem::path& directory);

}  // namespace spindown
