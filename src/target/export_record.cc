#include "target/export_record.h"

#include <absl/strings/ascii.h>
#include <arpa/inet.h>
#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/files.h"
#include "base/result_macros.h"
#include "base/text.h"
#include "runtime/posix/address.h"
#include "target/host_access.h"

namespace spindown::target {

NLOHMANN_JSON_SERIALIZE_ENUM(Protocol,
                             {{Protocol::kNvmeTcp, "nvme-tcp"}, {Protocol::kIscsi, "iscsi"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ClusterAccess, directory, endpoints, token_file, ca_file)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ExportRecord, volume_name, serial, size, fence_token, protocol,
                                   listen_address, initiators, secret, gateway_address,
                                   tls_directory, cluster)

namespace {

constexpr std::string_view kFileSuffix = ".json";
constexpr size_t kMaxInitiatorNameSize = 223;
constexpr size_t kMinChapSecretSize = 12;  // RFC 7143, 9.2.1: 96 bits.
constexpr size_t kMaxSecretSize = 255;

// The name becomes a directory of configfs.
bool IsInitiatorName(Protocol protocol, std::string_view name) {
  const bool has_prefix =
      protocol == Protocol::kNvmeTcp
          ? name.starts_with("nqn.")
          : name.starts_with("iqn.") || name.starts_with("eui.") || name.starts_with("naa.");
  return has_prefix && name.size() <= kMaxInitiatorNameSize &&
         std::ranges::all_of(name, [](char character) {
           return absl::ascii_isalnum(character) || std::string_view(".:_-").contains(character);
         });
}

Result<> ValidateListenAddress(const std::string& text) {
  SPINDOWN_ASSIGN_OR_RETURN(const HostPort address, ParseHostPort(text));
  in6_addr bytes{};
  const int family = address.host.contains(':') ? AF_INET6 : AF_INET;
  if (inet_pton(family, address.host.c_str(), &bytes) == 1 && address.port != 0 &&
      address.host != "0.0.0.0" && address.host != "::") {
    return {};
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "invalid --listen {:?}: expected one IP address of this host, and a port", text);
}

Result<> ValidateSecret(Protocol protocol, std::string_view secret) {
  const bool is_nvme = protocol == Protocol::kNvmeTcp;
  // LIO takes a password that starts with "NULL" as none.
  if (secret.size() >= kMinChapSecretSize && secret.size() <= kMaxSecretSize &&
      std::ranges::all_of(secret, absl::ascii_isgraph) &&
      (is_nvme ? secret.starts_with("DHHC-1:") : !secret.starts_with("NULL"))) {
    return {};
  }
  return MakeError(ErrorCode::kInvalidArgument, "invalid secret: expected {}",
                   is_nvme ? "the output of `nvme gen-dhchap-key`"
                           : "12 to 255 visible ASCII characters that do not start with NULL");
}

}  // namespace

// A UUID of version 8, whose last digits are "spin" in ASCII.
std::string ExportRecord::GetUuid() const {
  return fmt::format("{}-{}-8000-8000-{}7370696e", serial.substr(0, 8), serial.substr(8, 4),
                     serial.substr(12));
}

std::string ExportRecord::GetTargetName() const {
  return protocol == Protocol::kNvmeTcp ? "nqn.2014-08.org.nvmexpress:uuid:" + GetUuid()
                                        : "iqn.2027-01.invalid.spindown:" + serial;
}

Result<> ValidateRecord(const ExportRecord& record) {
  SPINDOWN_RETURN_IF_ERROR(ValidateListenAddress(record.listen_address));
  if (record.initiators.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "--initiator is required");
  }
  for (const std::string& name : record.initiators) {
    if (IsInitiatorName(record.protocol, name)) continue;
    return MakeError(ErrorCode::kInvalidArgument, "invalid --initiator {:?}: expected an {}", name,
                     record.protocol == Protocol::kNvmeTcp ? "NQN" : "IQN");
  }
  if (!record.gateway_address.empty()) {
    SPINDOWN_RETURN_IF_ERROR(ParseHostPort(record.gateway_address));
  }
  return record.secret.empty() ? Result<>() : ValidateSecret(record.protocol, record.secret);
}

Result<ExportStore> ExportStore::Open(const std::filesystem::path& directory) {
  SPINDOWN_RETURN_IF_ERROR(CreatePrivateDirectory(directory));
  FileDescriptor lock(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock.is_valid() || flock(lock.value(), LOCK_EX) != 0) {
    return MakeFileError("lock", directory);
  }
  return ExportStore(directory, std::move(lock));
}

std::vector<std::string> ExportStore::ListNames() const {
  std::vector<std::string> names;
  for (const std::filesystem::path& path : ListDirectory(directory_)) {
    if (path.extension() == kFileSuffix) names.push_back(path.stem());
  }
  return names;
}

Result<ExportRecord> ExportStore::LoadRecord(const std::string& volume_name) const {
  SPINDOWN_RETURN_IF_ERROR(CheckName("volume", volume_name));
  const Result<std::string> text = ReadFile(GetPath(volume_name));
  if (HasError(text, ErrorCode::kNotFound)) {
    return MakeError(ErrorCode::kNotFound, "this host does not export volume {}", volume_name);
  }
  if (!text) return ForwardError(text);
  try {
    return nlohmann::json::parse(*text).get<ExportRecord>();
  } catch (const nlohmann::json::exception&) {  // Its message can quote the secret.
    return MakeError(ErrorCode::kCorrupt, "{} is not a record of an export",
                     GetPath(volume_name).string());
  }
}

Result<> ExportStore::SaveRecord(const ExportRecord& record) const {
  return WritePrivateFile(GetPath(record.volume_name), nlohmann::json(record).dump(2) + "\n");
}

Result<> ExportStore::DeleteRecord(const std::string& volume_name) const {
  SPINDOWN_RETURN_IF_ERROR(RemovePath(GetPath(volume_name)));
  if (fsync(lock_.value()) != 0) return MakeFileError("sync", directory_);
  return {};
}

std::filesystem::path ExportStore::GetPath(const std::string& volume_name) const {
  return directory_ / fmt::format("{}{}", volume_name, kFileSuffix);
}

}  // namespace spindown::target
