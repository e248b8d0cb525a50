#pragma once

#include <array>
#include <memory>
#include <string>
#include <vector>

#include "device/device.h"
#include "device/disk_layout.h"
#include "runtime/storage.h"
#include "runtime/task.h"

namespace spindown {

struct FileDeviceOptions {
  std::string name;  // The files are NAME.log and NAME.homes.
  uint64_t capacity = 0;
  uint64_t log_size = 0;
  bool uses_direct_io = true;
};

// A device in two sparse files, one for each region of its DiskLayout; see
// docs/design/formats/disk.md. They are opened on first use. A command must lie within one range of
// a RegionLayout.
//
// The device always spins. A file system names no damaged range, so a failed read is repeated for
// each physical sector. An unreadable sector is a medium error if a nearby one or the superblock is
// readable.
class FileDevice final : public Device {
 public:
  // `storage` must outlive the device.
  FileDevice(Storage& storage, const FileDeviceOptions& options);

  const DeviceInfo& GetInfo() const override { return info_; }
  void Read(DeviceCommand& command, CommandObserver& observer) override;
  void WriteDurably(DeviceCommand& command, CommandObserver& observer) override;
  void Discard(DeviceCommand& command, CommandObserver& observer) override;
  bool IsHole(ByteRange range) const override;
  Future<Result<DevicePowerState>> GetPowerState() override {
    return MakeReadyFuture<Result<DevicePowerState>>(DevicePowerState::kSpinning);
  }
  Future<Result<>> SpinUp() override { return MakeReadyFuture(Result<>()); }
  Future<Result<>> SpinDown() override { return MakeReadyFuture(Result<>()); }

 private:
  struct RegionFile {
    std::unique_ptr<File> file;
    uint64_t opened_size = 0;
    uint64_t size = 0;
    uint64_t format2_size = 0;
  };
  struct Mapping {
    ByteRange device_range;
    uint64_t file_offset = 0;
    RegionKind kind = RegionKind::kLog;
  };
  struct Access {
    DeviceCommand& command;
    CommandObserver& observer;
    ByteRange file_range;
    RegionKind kind;
  };

  std::pair<RegionKind, ByteRange> MapToFile(ByteRange range) const;
  // Sets the error of `command`. The next command opens its file again.
  void FailCommand(DeviceCommand& command, Error error);
  // Completes `command` with the result of `start(file, file_range, kind)`.
  template <typename Start>
  void Execute(DeviceCommand& command, CommandObserver& observer, Start start);
  template <typename T>
  Task<> AwaitCommand(Future<Result<T>> operation, Access access);
  template <typename T>
  void CompleteCommand(Result<T> result, const Access& access);
  Task<> ReadEachSector(Access access);
  Result<> OpenFile(RegionKind kind, uint64_t min_size);

  std::vector<Mapping> mappings_;
  std::array<RegionFile, 2> files_;  // Indexed by RegionKind.
  Storage& storage_;
  bool uses_direct_io_;
  DeviceInfo info_;
  TaskScope tasks_;
};

}  // namespace spindown
