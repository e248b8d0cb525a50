#include "device/spin_controller.h"

#include <algorithm>
#include <utility>

namespace spindown {
namespace {

// Prevents the overflow of a deadline.
constexpr Duration kMaxIdleTimeout = std::chrono::years(10);
// A timeout is counted in intervals, so that a pause of the process uses up only one.
constexpr int kTimeoutIntervalCount = 4;

}  // namespace

void SpinController::Start() {
  monitors_.Spawn(StopAfterFailure());
  power_cycles_.Spawn(RunPowerCycles());
}

void SpinController::SetIdleTimeout(std::optional<Duration> timeout, bool should_power_off_slot) {
  idle_timeout_ = timeout;
  should_power_off_slot_ = should_power_off_slot && options_.device.GetInfo().power.slot;
  if ((!timeout && !is_ready_) || (is_slot_off_ && !should_power_off_slot_)) {
    RequestSpinUp(IoPriority::kBackground);
  }
  demand_changed_.NotifyAll();
}

void SpinController::Wake(IoPriority priority) {
  last_use_time_ = options_.model_clock.GetTime();
  if (!is_ready_) RequestSpinUp(priority);
}

void SpinController::BeginOperation(const IoContext& context) {
  ++operation_count_;
  if (context.extends_idle_timeout) ++extending_operation_count_;
  if (!is_ready_) RequestSpinUp(context.priority);
}

void SpinController::EndOperation(const IoContext& context, TimePoint now) {
  --operation_count_;
  if (context.extends_idle_timeout) {
    --extending_operation_count_;
    last_use_time_ = now;
  }
  if (is_waiting_for_operations_) demand_changed_.NotifyAll();
}

void SpinController::SetState(DiskState state) {
  if (std::exchange(state_, state) != state) options_.handle_state_change();
}

void SpinController::RequestSpinUp(IoPriority priority) {
  wake_priority_ = std::min(priority, wake_priority_.value_or(priority));
  demand_changed_.NotifyAll();
}

TimePoint SpinController::GetIdleDeadline() const {
  return idle_timeout_ ? last_use_time_ + std::min(*idle_timeout_, kMaxIdleTimeout)
                       : TimePoint::max();
}

bool SpinController::IsSpinDownDue() const {
  return extending_operation_count_ == 0 && options_.model_clock.GetTime() >= GetIdleDeadline();
}

// Completes only with a success. Otherwise the disk fails, and StopAfterFailure cancels the caller.
template <typename T>
Task<Result<T>> SpinController::AwaitDevice(Future<Result<T>> request, std::string_view name,
                                            Duration duration) {
  const Duration interval = (duration + options_.failure_timeout) / kTimeoutIntervalCount;
  for (int count = 0; count < kTimeoutIntervalCount && !request.is_ready(); ++count) {
    co_await options_.model_clock.WaitFor(request.completed(), interval);
  }
  Result<T> result =
      MakeError(ErrorCode::kTimeout, "its {} is overdue by disk.failure_timeout_seconds", name);
  if (request.is_ready()) result = co_await request;
  if (!result) {
    // A probe must not overlap `request`, and awaits only `transition_`.
    const bool can_probe = request.is_ready() || (transition_ && !transition_->is_ready());
    options_.health.Fail(result.error().message,
                         can_probe ? std::optional(kSuperblockRead) : std::nullopt);
    co_await std::suspend_always();
  }
  co_return result;
}

Task<> SpinController::RunPowerCycles() {
  Device& device = options_.device;
  const Result<DevicePowerState> initial_state =
      co_await AwaitDevice(device.GetPowerState(), "power state", 0s);
  is_boot_cycle_pending_ = is_slot_off_ = initial_state == DevicePowerState::kSlotOff;
  if (initial_state != DevicePowerState::kSpinning) co_await SpinUpOnDemand();
  while (true) {
    co_await SpinUntilIdle();
    transition_ = device.SpinDown();
    std::ignore =
        co_await AwaitDevice(*transition_, "spin-down", device.GetInfo().power.spin_down_time);
    SetState(DiskState::kStandby);
    co_await SpinUpOnDemand();
  }
}

Task<> SpinController::WaitForDemand() {
  while (!wake_priority_) {
    if (!should_power_off_slot_ || is_slot_off_) {
      co_await demand_changed_.Wait();
      continue;
    }
    is_slot_off_ = true;
    std::ignore = co_await AwaitDevice(options_.device.PowerOffSlot(), "slot power-off", 0s);
    options_.handle_state_change();
  }
}

Task<> SpinController::SpinUpOnDemand() {
  co_await WaitForDemand();
  SpinUpLimiter::Ticket ticket(options_.limiter, *wake_priority_);
  co_await ticket.WaitUntilGranted();
  if (!std::exchange(is_boot_cycle_pending_, false)) ++spin_up_count_;
  Device& device = options_.device;
  const PowerCosts& power = device.GetInfo().power;
  const Duration duration =
      std::exchange(is_slot_off_, false) ? power.GetMaxWakeTime() : power.spin_up_time;
  SetState(DiskState::kSpinningUp);
  transition_ = device.SpinUp();
  std::ignore = co_await AwaitDevice(*transition_, "spin-up", duration);
}

Task<> SpinController::SpinUntilIdle() {
  Clock& clock = options_.model_clock;
  is_ready_ = true;
  wake_priority_.reset();
  last_use_time_ = clock.GetTime();
  std::optional<TimePoint> prepared_use_time;
  while (true) {
    const bool is_due = IsSpinDownDue();
    SetState(is_due ? DiskState::kSpinningDown : DiskState::kIdle);
    // The handler of the state change can complete operations.
    if (is_due != IsSpinDownDue()) continue;
    if (!is_due || operation_count_ > 0) {
      const TimePoint deadline = GetIdleDeadline();
      // A real clock can have passed the deadline only now.
      is_waiting_for_operations_ = operation_count_ > 0 && clock.GetTime() >= deadline;
      co_await clock.WaitUntil(demand_changed_,
                               is_waiting_for_operations_ ? TimePoint::max() : deadline);
    } else if (std::exchange(prepared_use_time, last_use_time_) != last_use_time_) {
      co_await options_.prepare_spin_down();
    } else {
      break;
    }
  }
  is_ready_ = false;
}

Task<> SpinController::AwaitTransition() {
  while (transition_ && !transition_->is_ready()) co_await transition_->completed().Wait();
}

Task<> SpinController::StopAfterFailure() {
  co_await options_.health.WaitForFailure();
  power_cycles_.CancelAll();
  const bool needs_spin_down = std::exchange(is_ready_, false) || state_ == DiskState::kSpinningUp;
  SetState(DiskState::kFailed);
  co_await AwaitTransition();
  if (needs_spin_down) transition_ = options_.device.SpinDown();
}

Task<bool> SpinController::RunProbe(Task<bool> probe) {
  co_await monitors_.Join();
  co_await AwaitTransition();
  Device& device = options_.device;
  {
    const IoPriority priority = IoPriority::kBackground;
    SpinUpLimiter::Ticket ticket(options_.limiter, priority);
    co_await ticket.WaitUntilGranted();
    transition_ = device.SpinUp();
    // A stuck spin-up releases its ticket.
    const Duration timeout = device.GetInfo().power.GetMaxWakeTime() + options_.failure_timeout;
    if (!transition_->is_ready()) {
      co_await options_.model_clock.WaitFor(transition_->completed(), timeout);
    }
  }
  if (co_await *transition_ && co_await probe) co_return true;
  transition_ = device.SpinDown();
  co_return false;
}

}  // namespace spindown
