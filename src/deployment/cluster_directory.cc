#include "deployment/cluster_directory.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include <algorithm>

#include "base/config/settings.h"
#include "base/files.h"
#include "base/result_macros.h"
#include "deployment/credential_files.h"
#include "deployment/credential_issuer.h"

namespace spindown {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClusterTopology, gateway_count, base_port, internal_base_port,
                                   uses_tls, allows_local_users, racks)

namespace {

namespace fs = std::filesystem;

constexpr const char* kTopologyFile = "cluster.json";
constexpr int kFormatVersion = 3;
constexpr int kFirstFormatVersion = 1;  // Its settings include the defaults of release 0.1.0.

// Offsets from ClusterTopology::internal_base_port. An etcd member has two consecutive ports.
constexpr uint32_t kApiPortOffset = 0;
constexpr uint32_t kControllerPortOffset = 10;
constexpr uint32_t kEtcdPortOffset = 20;
constexpr uint32_t kBmcPortOffset = 30;
constexpr uint32_t kNodePortOffset = 100;

std::vector<std::string> ListDistinctRacks(std::vector<std::string> racks) {
  racks.erase(std::ranges::unique(racks).begin(), racks.end());
  return racks;
}

}  // namespace

size_t ClusterTopology::CountRacks() const { return ListDistinctRacks(racks).size(); }

std::string ClusterTopology::GetRack(NodeId node) const {
  if (racks.empty()) return {};
  if (node <= racks.size()) return racks.at(node - 1);
  return ListDistinctRacks(racks)[(node - racks.size() - 1) % CountRacks()];
}

ClusterDirectory::ClusterDirectory(const fs::path& path, const ClusterTopology& topology)
    : path_(fs::weakly_canonical(fs::absolute(path))), topology_(topology) {}

Result<ClusterDirectory> ClusterDirectory::Open(const fs::path& path) {
  const fs::path topology_path = path / kTopologyFile;
  const Result<std::string> text = ReadFile(topology_path);
  if (HasError(text, ErrorCode::kNotFound)) {
    return MakeError(ErrorCode::kNotFound,
                     "{0} holds no cluster; `spindown cluster up --dir {0}` creates one",
                     path.string());
  }
  SPINDOWN_RETURN_IF_ERROR(text);
  try {
    auto document = nlohmann::json::parse(*text);
    const int version = document.at("format_version");
    if (version < kFirstFormatVersion || version > kFormatVersion) {
      return MakeError(ErrorCode::kUnsupportedVersion,
                       "{} does not have format version {}; upgrade spindown",
                       topology_path.string(), kFormatVersion);
    }
    document.emplace("racks", nlohmann::json::array());  // Release 0.1.0 did not store it.
    document.emplace("allows_local_users", true);        // Versions 1 and 2 always did.
    ClusterDirectory directory(path, document.get<ClusterTopology>());
    directory.has_saved_defaults_ = version == kFirstFormatVersion;
    return directory;
  } catch (const nlohmann::json::exception& error) {
    return MakeError(ErrorCode::kCorrupt, "{}: {}", topology_path.string(), error.what());
  }
}

Result<ClusterDirectory> ClusterDirectory::Create(const fs::path& path,
                                                  const ClusterTopology& topology) {
  ClusterDirectory directory(path, topology);
  for (const fs::path& state_path : directory.ListStatePaths()) {
    if (fs::exists(state_path)) {
      return MakeError(ErrorCode::kAlreadyExists, "cannot create a cluster: {} exists without {}",
                       state_path.string(), kTopologyFile);
    }
  }
  if (const Result<> created = directory.CreateFiles(); !created) {
    directory.Delete();
    return ForwardError(created);
  }
  return directory;
}

Result<> ClusterDirectory::CreateFiles() const {
  SPINDOWN_RETURN_IF_ERROR(CreateClusterCredentials(GetCredentialsDirectory()));
  SPINDOWN_RETURN_IF_ERROR(CreatePrivateDirectory(GetBootstrapMarkerPath().parent_path()));
  SPINDOWN_RETURN_IF_ERROR(WritePrivateFile(GetBootstrapMarkerPath(), ""));
  return WriteTopology();
}

Result<> ClusterDirectory::IssueMissingCertificate() const {
  const fs::path host_directory = GetEtcdCredentialsDirectory();
  if ((!topology_.uses_tls && !topology_.IsPrivate()) || fs::exists(host_directory)) return {};
  SPINDOWN_RETURN_IF_ERROR(CreateHostCredentials(
      GetCredentialsDirectory(), {host_directory.filename(), "127.0.0.1", GetInternalHost()},
      /*is_controller=*/topology_.uses_tls));
  return {};
}

Result<Config> ClusterDirectory::LoadSettings() const {
  Config config;
  SPINDOWN_RETURN_IF_ERROR(
      ApplyTomlFile(config, GetConfigPath(),
                    has_saved_defaults_ ? ReleasedDefaults::kSkip : ReleasedDefaults::kApply));
  return config;
}

Result<> ClusterDirectory::SaveSettings(const Config& config) const {
  SPINDOWN_RETURN_IF_ERROR(WritePrivateFile(GetConfigPath(), FormatToml(config)));
  return WriteTopology();
}

Result<> ClusterDirectory::WriteTopology() const {
  nlohmann::json document = topology_;
  document["format_version"] = kFormatVersion;
  return WritePrivateFile(path_ / kTopologyFile, document.dump(2) + "\n");
}

void ClusterDirectory::Delete() const {
  std::error_code ignored_error;
  for (const fs::path& state_path : ListStatePaths()) fs::remove_all(state_path, ignored_error);
}

std::vector<fs::path> ClusterDirectory::ListStatePaths() const {
  return {path_ / kTopologyFile, GetConfigPath(), GetCredentialsDirectory(), GetBmcDirectory(),
          path_ / "etcd",        path_ / "nodes", path_ / "controllers"};
}

fs::path ClusterDirectory::GetDaemonCredentialsDirectory() const {
  return topology_.uses_tls ? GetHostDirectory(GetCredentialsDirectory(), "localhost")
                            : GetCredentialsDirectory();
}

fs::path ClusterDirectory::GetEtcdCredentialsDirectory() const {
  return topology_.IsPrivate() ? GetHostDirectory(GetCredentialsDirectory(), kPrivateEtcdHost)
                               : GetDaemonCredentialsDirectory();
}

fs::path ClusterDirectory::GetEtcdDirectory(uint32_t index) const {
  return path_ / "etcd" / fmt::format("etcd{}", index + 1);
}

fs::path ClusterDirectory::GetNodeDirectory(NodeId node) const {
  return path_ / "nodes" / FormatNodeName(node);
}

fs::path ClusterDirectory::GetLogPath(const std::string& process_name) const {
  return path_ / "logs" / (process_name + ".log");
}

fs::path ClusterDirectory::GetPidPath(const std::string& process_name) const {
  return path_ / "run" / (process_name + ".pid");
}

std::string ClusterDirectory::GetInternalHost() const {
  return fmt::format("127.{}.{}.1", topology_.base_port / 256, topology_.base_port % 256);
}

std::string ClusterDirectory::GetInternalAddress(uint32_t port_offset) const {
  return fmt::format("{}:{}", GetInternalHost(), topology_.internal_base_port + port_offset);
}

std::vector<std::string> ClusterDirectory::GetEtcdAddresses() const {
  std::vector<std::string> addresses(kEtcdMemberCount);
  for (uint32_t index = 0; index < kEtcdMemberCount; ++index) {
    addresses[index] = GetInternalAddress(kEtcdPortOffset + (2 * index));
  }
  return addresses;
}

std::string ClusterDirectory::GetControllerAddress(uint32_t index) const {
  return GetInternalAddress(kControllerPortOffset + index);
}

std::string ClusterDirectory::GetApiAddress(uint32_t index) const {
  return GetInternalAddress(kApiPortOffset + index);
}

std::string ClusterDirectory::GetBmcAddress() const { return GetInternalAddress(kBmcPortOffset); }

std::string ClusterDirectory::GetNodeAddress(NodeId node) const {
  return GetInternalAddress(kNodePortOffset + node);
}

std::string ClusterDirectory::GetGatewayAddress(uint32_t index) const {
  return fmt::format("127.0.0.1:{}", topology_.base_port + index);
}

std::string ClusterDirectory::MakeUrl(const std::string& address) const {
  return (topology_.uses_tls ? "https://" : "http://") + address;
}

std::vector<std::string> ClusterDirectory::GetEtcdUrls() const {
  std::vector<std::string> urls = GetEtcdAddresses();
  for (std::string& url : urls) {
    url = topology_.IsPrivate() ? fmt::format("https://{}", url) : MakeUrl(url);
  }
  return urls;
}

Result<FileDescriptor> LockCluster(const fs::path& directory) {
  FileDescriptor lock(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock.is_valid() || flock(lock.value(), LOCK_EX) != 0) {
    return MakeFileError("lock", directory);
  }
  return lock;
}

}  // namespace spindown
