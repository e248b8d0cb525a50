#pragma once

// What an export host stores about its exports, so that it can restore them after a boot.

#include <array>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "runtime/posix/file_descriptor.h"

namespace spindown::target {

enum class Protocol : uint8_t { kNvmeTcp, kIscsi };

constexpr auto GetEnumNames(Protocol /*tag*/) {
  return std::to_array<std::string_view>({"nvme-tcp", "iscsi"});
}

// The options of the client commands. Paths are absolute.
struct ClusterAccess {
  std::string directory;
  std::string endpoints;
  std::string token_file;
  std::string ca_file;
  bool operator==(const ClusterAccess&) const = default;
};

struct ExportRecord {
  std::string volume_name;
  std::string serial;  // Of the volume: 16 hexadecimal digits. Every kernel name derives from it.
  uint64_t size = 0;
  // From the fence that has activated this export, so no other host has it. 0: a standby.
  uint64_t fence_token = 0;
  Protocol protocol = Protocol::kNvmeTcp;
  std::string listen_address;           // "IP:PORT".
  std::vector<std::string> initiators;  // The only NQNs or IQNs that may connect.
  std::string secret;                   // For DH-HMAC-CHAP or CHAP. Empty: no authentication.
  std::string gateway_address;          // Empty: that of the volume's URI.
  std::string tls_directory;            // Of an NBD client. Empty: no TLS.
  ClusterAccess cluster;

  bool is_active() const { return fence_token != 0; }
  // These two are equal on all hosts, so that an initiator sees their exports as paths to one disk.
  std::string GetUuid() const;
  std::string GetTargetName() const;
  bool operator==(const ExportRecord&) const = default;
};

// Checks the fields that a user supplies. Fails with kInvalidArgument.
Result<> ValidateRecord(const ExportRecord& record);

// A directory with one file for each export. An instance excludes every other one of the directory.
class ExportStore {
 public:
  // Creates the directory, and waits for its lock.
  static Result<ExportStore> Open(const std::filesystem::path& directory);

  std::vector<std::string> ListNames() const;
  // Fails with kNotFound if this host does not export the volume.
  Result<ExportRecord> LoadRecord(const std::string& volume_name) const;
  // Atomic and durable.
  Result<> SaveRecord(const ExportRecord& record) const;
  Result<> DeleteRecord(const std::string& volume_name) const;

 private:
  ExportStore(std::filesystem::path directory, FileDescriptor lock)
      : directory_(std::move(directory)), lock_(std::move(lock)) {}

  std::filesystem::path GetPath(const std::string& volume_name) const;

  std::filesystem::path directory_;
  FileDescriptor lock_;
};

}  // namespace spindown::target
