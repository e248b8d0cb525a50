#pragma once

#include <functional>
#include <optional>
#include <string_view>

#include "device/device.h"
#include "device/disk_health.h"
#include "device/io_context.h"
#include "device/spin_up_limiter.h"

namespace spindown {

// The referenced objects must outlive the SpinController.
struct SpinControllerOptions {
  Clock& model_clock;
  Device& device;
  DiskHealth& health;
  SpinUpLimiter& limiter;
  // A request that is overdue by this time fails the disk.
  Duration failure_timeout{};
  std::function<void()> handle_state_change;
  // Runs before each spin-down. Its operations must not extend the idle timeout.
  std::function<Task<>()> prepare_spin_down;
};

// Spins one device up for its operations, and down after its idle timeout or its failure.
class SpinController {
 public:
  explicit SpinController(SpinControllerOptions options) : options_(std::move(options)) {}

  // Asks the device for its power state. The functions of the options may be called from now on.
  void Start();

  // Never kActive. It is kSpinningDown from the expiry of the idle timeout, which tells optional
  // work to stop.
  DiskState state() const { return state_; }
  // True while the device accepts reads and writes.
  bool is_ready() const { return is_ready_; }
  // The state is kStandby meanwhile.
  bool is_slot_off() const { return is_slot_off_; }
  // Omits the first spin-up of a slot that was off at the start: that is the cycle of the boot.
  uint64_t spin_up_count() const { return spin_up_count_; }

  // Without a timeout, the disk spins up and keeps spinning. Until the first call, it does neither.
  // A slot that is off and should not be returns to standby through a spin-up.
  void SetIdleTimeout(std::optional<Duration> timeout, bool should_power_off_slot = false);
  // Spins the disk up if necessary and restarts the idle timer.
  void Wake(IoPriority priority);
  // The disk spins up if necessary, and stays ready between these calls.
  void BeginOperation(const IoContext& context);
  void EndOperation(const IoContext& context, TimePoint now);

  // Spins a failed disk up, and returns the result of `probe`. Unless that is true, it stops the
  // disk again. It never completes if the device does not.
  Task<bool> RunProbe(Task<bool> probe);

 private:
  void SetState(DiskState state);
  void RequestSpinUp(IoPriority priority);
  TimePoint GetIdleDeadline() const;
  bool IsSpinDownDue() const;
  template <typename T>
  Task<Result<T>> AwaitDevice(Future<Result<T>> request, std::string_view name, Duration duration);
  Task<> RunPowerCycles();
  Task<> WaitForDemand();
  Task<> SpinUpOnDemand();
  Task<> SpinUntilIdle();
  Task<> AwaitTransition();
  Task<> StopAfterFailure();

  DiskState state_ = DiskState::kStandby;
  bool is_ready_ = false;
  bool is_slot_off_ = false;
  bool should_power_off_slot_ = false;
  bool is_boot_cycle_pending_ = false;
  bool is_waiting_for_operations_ = false;
  std::optional<IoPriority> wake_priority_;  // Set while a spin-up is required.
  uint32_t operation_count_ = 0;
  uint32_t extending_operation_count_ = 0;  // See IoContext::extends_idle_timeout.
  TimePoint last_use_time_;
  std::optional<Duration> idle_timeout_;
  uint64_t spin_up_count_ = 0;
  std::optional<Future<Result<>>> transition_;  // The last spin-up or spin-down.
  WaitQueue demand_changed_;
  SpinControllerOptions options_;
  TaskScope power_cycles_;
  TaskScope monitors_;
};

}  // namespace spindown
