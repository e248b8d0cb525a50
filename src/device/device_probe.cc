#include "device/device_probe.h"

#include <string>

#include "base/checksum.h"

namespace spindown {
namespace {

struct CommandWaiter final : CommandObserver {
  void HandleCompletion(DeviceCommand& command) override { completed.SetValue(!command.error); }

  Promise<bool> completed;
};

Task<bool> ExecuteCommand(Device& device, CommandKind kind, DeviceCommand& command) {
  CommandWaiter waiter;
  const Future<bool> completed = waiter.completed.GetFuture();
  if (kind == CommandKind::kRead) {
    device.Read(command, waiter);
  } else if (kind == CommandKind::kWrite) {
    device.WriteDurably(command, waiter);
  } else {
    device.Discard(command, waiter);
  }
  co_return co_await completed &&
      !IsSlowCommand(command.service_time, command.range.length, device.GetInfo().access);
}

// The file of `region` can have been replaced since its mount.
Task<bool> CanMountRegion(Device& device, const DiskRegion& region) {
  for (const ByteRange range : region.superblock_ranges()) {
    DeviceCommand command{.range = range, .is_verification = true};
    if (!co_await ExecuteCommand(device, CommandKind::kRead, command)) co_return false;
    const Result<Superblock> copy = DecodeOwnSuperblock(command.data, region.GetIdentity());
    if (!copy && !HasError(copy, ErrorCode::kCorrupt)) co_return false;
  }
  co_return true;
}

}  // namespace

Task<bool> ProbeDevice(Device& device, std::array<const DiskRegion*, 2> regions,
                       FailedCommand failed) {
  for (const DiskRegion* region : regions) {
    if (!co_await CanMountRegion(device, *region)) co_return false;
  }
  DeviceCommand command{.range = failed.range, .is_verification = true};
  if (failed.kind != CommandKind::kWrite) {
    co_return co_await ExecuteCommand(device, failed.kind, command);
  }
  // Zeros would need no space in a file system.
  const Payload data = Payload::FromBytes(std::string(failed.range.length, '?'));
  command.data = data;
  if (!co_await ExecuteCommand(device, CommandKind::kWrite, command)) co_return false;
  command = {.range = failed.range, .is_verification = true};
  if (!co_await ExecuteCommand(device, CommandKind::kRead, command)) co_return false;
  co_return ComputeDataChecksum(command.data) == ComputeDataChecksum(data);
}

}  // namespace spindown
