#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <set>
#include <vector>

#include "base/random.h"
#include "device/device.h"
#include "runtime/clock.h"
#include "runtime/semaphore.h"

namespace spindown {

struct DiskFault {
  bool is_failed = false;         // The device disappears until the process restarts.
  bool is_spin_up_stuck = false;  // A spin-up never ends.
  Duration access_delay{};        // Added to each read and write.
  // The physical sectors that this device range touches have medium errors until they are written.
  ByteRange unreadable_range;
};

// Injects faults and power cuts into a device.
class FaultDevice final : public Device, private CommandObserver {
 public:
  // `medium` is `device`, or the device within it that holds the data without a delay. The
  // references must outlive the object.
  FaultDevice(std::unique_ptr<Device> device, Device& medium, Clock& model_clock, Random& random)
      : device_(std::move(device)), medium_(medium), clock_(model_clock), random_(random) {}

  const DeviceInfo& GetInfo() const override { return device_->GetInfo(); }
  void Read(DeviceCommand& command, CommandObserver& observer) override {
    Submit({&command, &observer, /*is_write=*/false});
  }
  void WriteDurably(DeviceCommand& command, CommandObserver& observer) override {
    Submit({&command, &observer, /*is_write=*/true});
  }
  void Discard(DeviceCommand& command, CommandObserver& observer) override {
    if (has_power_) device_->Discard(command, observer);
  }
  bool IsHole(ByteRange range) const override { return device_->IsHole(range); }
  Future<Result<DevicePowerState>> GetPowerState() override { return device_->GetPowerState(); }
  Future<Result<>> SpinUp() override;
  Future<Result<>> SpinDown() override { return device_->SpinDown(); }
  Future<Result<>> PowerOffSlot() override { return device_->PowerOffSlot(); }
  Future<Error> WaitForRemoval() override { return removal_.GetFuture(); }

  // Replaces the previous fault.
  void InjectFault(const DiskFault& fault);

  // No command starts and no write completes any more. The two methods below require it.
  // `drop_queued_writes` completes the writes that have not touched the medium.
  void CutPower(absl::FunctionRef<void()> drop_queued_writes);
  // Starts to overwrite physical sectors of each interrupted write with garbage.
  void TearInterruptedWrites();
  // Completes when the medium has executed the interrupted writes, and any that tear them.
  Task<> WaitForWrites();

 private:
  struct PendingCommand {
    DeviceCommand* command = nullptr;
    CommandObserver* observer = nullptr;
    bool is_write = false;
    Duration added_delay{};
  };

  void Submit(PendingCommand pending);
  Task<> ForwardAfterDelay(PendingCommand pending);
  void Forward(PendingCommand pending);
  void HandleCompletion(DeviceCommand& command) override;
  void ApplyMediumErrors(DeviceCommand& command, bool is_write);

  std::unique_ptr<Device> device_;
  std::vector<PendingCommand> pending_commands_;  // Those that were forwarded.
  bool has_power_ = true;
  DiskFault fault_;
  std::set<uint64_t> unreadable_offsets_;  // Of physical sectors.
  Device& medium_;
  Clock& clock_;
  Random& random_;
  Promise<Error> removal_;
  std::vector<DeviceCommand> tearing_writes_;
  WaitQueue command_ended_;  // After the power cut.
  Semaphore delay_lock_{1};
  TaskScope tasks_;
};

}  // namespace spindown
