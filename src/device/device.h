#pragma once

#include <cstdint>
#include <optional>

#include "base/device_info.h"
#include "base/payload.h"
#include "base/result.h"
#include "runtime/future.h"

namespace spindown {

// One access to consecutive 512-byte sectors.
struct DeviceCommand {
  ByteRange range;
  Payload data;                  // A write consumes it, and a successful read sets it.
  bool is_verification = false;  // The host's page cache must not serve this read.

  // The device sets the fields below.

  // The device has failed, and the contents of `range` are unknown.
  std::optional<Error> error;
  // A medium error: this part of a read's range is unreadable until it is written. `data` is unset.
  ByteRange unreadable_range;
  // The time for which the command occupied the device, without queueing. 0 if it is unknown.
  Duration service_time{};
};

class CommandObserver {
 public:
  // May submit commands and destroy `command`.
  virtual void HandleCompletion(DeviceCommand& command) = 0;

 protected:
  ~CommandObserver() = default;
};

enum class DevicePowerState : uint8_t { kSpinning, kStandby, kSlotOff };

// A drive as its host sees it; see docs/design/disks.md. It serves commands in any order, knows no
// priorities and cannot cancel a command. A faulty one may never complete a request.
class Device {
 public:
  virtual ~Device() = default;

  virtual const DeviceInfo& GetInfo() const = 0;

  // Each of these calls `observer` once, possibly inline. Until then, `command` and `observer` may
  // be destroyed only together with the device. At most DeviceInfo::queue_depth commands may be
  // outstanding. Read and WriteDurably fail unless the device spins.
  virtual void Read(DeviceCommand& command, CommandObserver& observer) = 0;
  // A power cut before the completion can destroy each physical sector that the range touches.
  virtual void WriteDurably(DeviceCommand& command, CommandObserver& observer) = 0;
  // A hint that the contents of the range are no longer needed. It does not access the medium.
  virtual void Discard(DeviceCommand& command, CommandObserver& observer) = 0;

  // True only if `range` is a hole in a file, and thus reads as zeros. It does not access the
  // medium.
  virtual bool IsHole(ByteRange /*range*/) const { return false; }

  // At most one of these four may be in progress.
  virtual Future<Result<DevicePowerState>> GetPowerState() = 0;
  virtual Future<Result<>> SpinUp() = 0;  // Powers the slot on first, if it is off.
  virtual Future<Result<>> SpinDown() = 0;
  // Requires standby and PowerCosts::slot. The slot stays off through a boot of the server.
  virtual Future<Result<>> PowerOffSlot() {
    return MakeReadyFuture<Result<>>(
        MakeError(ErrorCode::kInvalidArgument, "{} has no slot power control", GetInfo().identity));
  }

  // Completes if the host learns without a command that the device is gone.
  virtual Future<Error> WaitForRemoval() { return Promise<Error>().GetFuture(); }
};

}  // namespace spindown
