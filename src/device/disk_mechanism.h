#pragma once

#include <optional>
#include <span>
#include <string>

#include "device/disk.h"
#include "device/disk_scheduler.h"
#include "device/energy_meter.h"
#include "device/spin_up_limiter.h"

namespace spindown {

// What the disks of one server share.
struct DiskEnclosure {
  Runtime& runtime;
  const Config& config;
  DiskProfile profile = ResolveDiskProfile(config.disk);
  SpinUpLimiter spin_up_limiter{config.disk.max_concurrent_spin_ups};
  WaitQueue state_changed;
  uint64_t cluster_id = 0;
  NodeId node = 0;
};

// The timing, the power states and the meter of one disk. It holds no data.
class DiskMechanism final : private Timer {
 public:
  // Completes after the mechanical time of an operation. Destroy a pending one only after Halt or
  // Fail, or together with the mechanism.
  class [[nodiscard]] AccessAwaiter : public std::suspend_always {
   public:
    AccessAwaiter(DiskMechanism& mechanism, std::span<const ByteRange> ranges, uint64_t base_offset,
                  IoPriority priority);
    bool await_ready() const { return !is_queued_; }
    void await_suspend(std::coroutine_handle<> coroutine) { request_.coroutine = coroutine; }

   private:
    DiskRequest request_;
    bool is_queued_;
  };

  DiskMechanism(DiskEnclosure& enclosure, uint32_t index);
  ~DiskMechanism() override { Halt(); }

  DiskId GetId() const { return {enclosure_.node, index_}; }
  DiskState GetState() const { return slice_ ? DiskState::kActive : report_.state; }
  // Notified when the disk changes its state, other than between kActive and kIdle.
  WaitQueue& state_changed() { return state_changed_; }
  const std::optional<Error>& failure() const { return failure_; }

  void ApplyDirective(const DiskDirective& directive);
  // Spins the disk up if necessary and restarts the idle timer.
  void Wake(IoPriority priority);
  // The disk does not spin down between these calls.
  void BeginOperation() { ++operation_count_; }
  void EndOperation();
  // Requires a spinning disk.
  AccessAwaiter Access(std::span<const ByteRange> ranges, uint64_t base_offset,
                       IoPriority priority) {
    return {*this, ranges, base_offset, priority};
  }
  bool TakesAppends() const { return clock_.GetTime() < last_append_time_ + 1s; }
  void CountClientRead(bool is_slow);

  void InjectFault(const DiskFault& fault);
  void Fail(const std::string& reason);
  // Abandons the queued accesses. No access may follow.
  void Halt();

  DiskReport BuildReport() const;
  DiskUsage GetUsage() const;
  DiskMeterReading ReadMeter() const;

 private:
  void SetState(DiskState state);
  Task<> RunPowerCycles();
  Task<> SpinUp();
  Task<> WaitForIdleTimeout();
  void StartSlice();
  void FinishSlice(const DiskSlice& slice);
  void Fire() override;

  DiskEnclosure& enclosure_;
  Clock& clock_;
  uint32_t index_;
  std::optional<DiskScheduler> scheduler_;  // Unset for a profile without mechanics.
  std::optional<DiskSlice> slice_;          // In progress. Without one, the timer ends a deferral.
  uint32_t slow_slice_count_ = 0;           // Consecutive.
  DiskReport report_;                       // Its state is never kActive.
  DiskUsage usage_;  // Up to `state_change_time_`, with the active time counted as idle.
  TimePoint state_change_time_ = clock_.GetTime();
  EnergyMeter meter_;
  DiskFault fault_;
  std::optional<Error> failure_;

  std::optional<Duration> idle_timeout_;
  std::optional<IoPriority> wake_priority_;  // Set while a spin-up is required.
  TimePoint last_use_time_;
  TimePoint last_append_time_ = TimePoint::min();
  uint32_t operation_count_ = 0;
  bool is_waiting_for_operations_ = false;
  WaitQueue demand_changed_;
  WaitQueue state_changed_;
  TaskScope tasks_;
};

}  // namespace spindown
