#pragma once

#include <memory>

#include "device/device.h"
#include "device/posix/scsi_drive.h"
#include "runtime/posix/worker_pool.h"
#include "runtime/task.h"

namespace spindown {

// A drive with threads of its own, so that it stalls no other when it hangs.
struct ThreadedDrive {
  // Without a drive, every call fails with this error.
  Result<std::shared_ptr<const ScsiDrive>> drive;
  std::unique_ptr<WorkerPool> workers;

  // Calls `function(drive)`, which returns a Result, on a worker.
  template <typename Function, typename T = std::invoke_result_t<Function&, const ScsiDrive&>>
  Future<T> Call(Function function) const {
    if (!drive) return MakeReadyFuture<T>(ForwardError(drive));
    return workers->Call(
        [function = std::move(function), opened = *drive] { return function(*opened); });
  }
};

// The space between the margins of a drive.
class ScsiDevice final : public Device {
 public:
  // `drive` needs more workers than `info.queue_depth`. `clock` must outlive the device.
  ScsiDevice(Clock& clock, ThreadedDrive drive, DeviceInfo info, Duration spin_up_timeout)
      : clock_(clock),
        drive_(std::move(drive)),
        info_(std::move(info)),
        spin_up_timeout_(spin_up_timeout) {}

  const DeviceInfo& GetInfo() const override { return info_; }
  void Read(DeviceCommand& command, CommandObserver& observer) override {
    tasks_.Spawn(ExecuteCommand(ReadRange(command), command, observer));
  }
  void WriteDurably(DeviceCommand& command, CommandObserver& observer) override {
    tasks_.Spawn(ExecuteCommand(WriteRange(command), command, observer));
  }
  void Discard(DeviceCommand& command, CommandObserver& observer) override {
    observer.HandleCompletion(command);
  }
  Future<Result<DevicePowerState>> GetPowerState() override;
  Future<Result<>> SpinUp() override;
  Future<Result<>> SpinDown() override;

  ThreadedDrive& drive() { return drive_; }

 private:
  Task<> ExecuteCommand(Task<Result<>> transfer, DeviceCommand& command, CommandObserver& observer);
  Task<Result<>> ReadRange(DeviceCommand& command) const;
  Task<Result<>> WriteRange(DeviceCommand& command) const;

  Clock& clock_;
  ThreadedDrive drive_;
  DeviceInfo info_;
  Duration spin_up_timeout_;
  TimePoint last_completion_time_;
  TaskScope tasks_;
};

}  // namespace spindown
