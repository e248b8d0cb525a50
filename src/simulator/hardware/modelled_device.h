#pragma once

#include <array>
#include <memory>
#include <optional>
#include <vector>

#include "device/disk_profile.h"
#include "power/bmc_client.h"
#include "runtime/clock.h"
#include "runtime/task.h"
#include "simulator/hardware/platter_model.h"

namespace spindown {

using DiskStateTimes = std::array<Duration, 7>;  // Indexed by DiskState.

// Adds the timing, the power states and the energy meter of a disk profile to a device that holds
// the data; see docs/design/disks.md. It spins at its construction, as after the boot of its
// server, unless its slot is off. That is its state kOff.
//
// A read goes to `medium` at once, and a write when the drive starts it. A command completes when
// both that and its modelled access have.
class ModelledDevice final : public Device, private CommandObserver, private Timer {
 public:
  // `model_clock` must outlive the device. See PlatterModel for `initial_angle`.
  ModelledDevice(std::unique_ptr<Device> medium, Clock& model_clock, const DiskProfile& profile,
                 double initial_angle, bool is_slot_off = false);
  ~ModelledDevice() override;

  const DeviceInfo& GetInfo() const override { return info_; }
  void Read(DeviceCommand& command, CommandObserver& observer) override;
  void WriteDurably(DeviceCommand& command, CommandObserver& observer) override;
  void Discard(DeviceCommand& command, CommandObserver& observer) override {
    medium_->Discard(command, observer);
  }
  bool IsHole(ByteRange range) const override { return medium_->IsHole(range); }
  Future<Result<DevicePowerState>> GetPowerState() override;
  Future<Result<>> SpinUp() override;
  Future<Result<>> SpinDown() override;
  Future<Result<>> PowerOffSlot() override;
  Future<Error> WaitForRemoval() override { return medium_->WaitForRemoval(); }

  // For a power cut: completes the writes that have not started, without executing them. Their
  // commands must stay allocated.
  void DropQueuedWrites();

  // Meters `time` as active instead of idle, for accesses that were not submitted.
  void AddBusyTime(Duration time) { busy_time_ += time; }

  // Both are cumulative since the construction.
  DiskMeterReading ReadMeter() const;
  DiskStateTimes GetStateTimes() const;

 private:
  struct PendingCommand {
    DeviceCommand* command = nullptr;
    CommandObserver* observer = nullptr;
    bool is_queued_write = false;
    uint32_t remaining_step_count = 2;  // The medium and the modelled access.
  };

  void Submit(DeviceCommand& command, CommandObserver& observer, bool is_write);
  void StartAccess();
  void HandleCompletion(DeviceCommand& command) override;
  void Fire() override;
  double GetWatts(DiskState state) const {
    return profile_.GetWatts(state, state == DiskState::kOff);
  }
  void SetState(DiskState state);
  Future<Result<>> StartTransition(DiskState state, Duration duration, DiskState final_state);
  Task<> FinishTransition(Duration duration, DiskState final_state, Promise<Result<>> promise);

  Clock& clock_;
  std::unique_ptr<Device> medium_;
  DiskState state_;  // Never kActive.
  Duration busy_time_{};
  std::vector<PendingCommand> pending_commands_;
  std::optional<PlatterModel> platter_;  // Unset for `passthrough`.

  DiskProfile profile_;
  DeviceInfo info_;
  uint64_t spin_up_count_ = 0;
  TimePoint state_change_time_;
  DiskStateTimes state_times_{};  // Up to `state_change_time_`, with `busy_time_` counted as idle.
  TaskScope transition_;
};

}  // namespace spindown
