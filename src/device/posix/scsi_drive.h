#pragma once

#include <filesystem>
#include <span>
#include <string>

#include "device/device.h"
#include "runtime/posix/file_descriptor.h"

namespace spindown {

// Blocking access to a whole SCSI disk, or to an NVMe namespace, which always counts as spinning.
// All methods are thread-safe, and errors name the drive.
class ScsiDrive {
 public:
  // The bytes at each end of a drive that hold no volume data. Hosts search there for RAID and file
  // system signatures, which a tenant could otherwise forge.
  static constexpr uint64_t kMarginSize = 8 * kMiB;

  // Opens `path` exclusively, and sends no command. Refuses a partition, any other kind of device,
  // a drive without a WWN, and one that is mounted or held.
  static Result<ScsiDrive> Open(const std::filesystem::path& path);

  const std::string& wwn() const { return wwn_; }
  const std::string& name() const { return name_; }
  bool is_nvme() const { return is_nvme_; }
  // The bytes between the margins.
  uint64_t capacity() const { return capacity_; }

  // Both bypass the page cache, and require an offset, a size and a buffer that direct I/O accepts.
  // A read fails with kCorrupt after a medium error.
  Result<> Read(uint64_t offset, std::span<char> buffer) const;
  Result<> WriteDurably(uint64_t offset, std::span<const char> buffer) const;

  // Does not change the power state.
  Result<DevicePowerState> GetPowerState() const;
  // Returns when the drive is ready.
  Result<> SpinUp(Duration timeout) const;
  Result<> SpinDown() const;

  // Fails with kConflict if the drive has a partition table, a file system or a RAID signature.
  Result<> CheckForSignatures() const;

 private:
  ScsiDrive() = default;

  Result<> CheckTransfer(std::string_view action, ByteRange range, ssize_t result) const;
  Result<> CheckCommand(std::string_view command, int status) const;
  Result<> SendStartStopUnit(bool should_start) const;

  FileDescriptor descriptor_;
  std::string wwn_;
  std::string name_;
  uint64_t capacity_ = 0;
  bool is_nvme_ = false;
};

}  // namespace spindown
