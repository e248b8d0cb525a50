#include "simulator/hardware/modelled_device.h"

#include <algorithm>
#include <utility>

namespace spindown {

ModelledDevice::ModelledDevice(std::unique_ptr<Device> medium, Clock& model_clock,
                               const DiskProfile& profile, double initial_angle, bool is_slot_off)
    : clock_(model_clock),
      medium_(std::move(medium)),
      state_(is_slot_off && profile.slot ? DiskState::kOff : DiskState::kIdle),
      profile_(profile),
      info_(medium_->GetInfo()),
      state_change_time_(model_clock.GetTime()) {
  const DeviceInfo modelled = profile.DescribeDevice();
  info_.access = modelled.access;
  info_.power = modelled.power;
  info_.dedicated_log_size = modelled.dedicated_log_size;
  if (profile.transfer_bytes_per_second == 0) return;
  info_.queue_depth = std::min(info_.queue_depth, PlatterModel::kQueueDepth);
  platter_.emplace(info_, initial_angle, profile.flash_access_time);
}

ModelledDevice::~ModelledDevice() {
  if (is_armed()) clock_.Disarm(*this);
}

void ModelledDevice::Read(DeviceCommand& command, CommandObserver& observer) {
  Submit(command, observer, /*is_write=*/false);
}

void ModelledDevice::WriteDurably(DeviceCommand& command, CommandObserver& observer) {
  Submit(command, observer, /*is_write=*/true);
}

void ModelledDevice::Submit(DeviceCommand& command, CommandObserver& observer, bool is_write) {
  if (state_ != DiskState::kIdle) {
    command.error = MakeError(ErrorCode::kIoError, "{} is not spinning", info_.identity).error();
    return observer.HandleCompletion(command);
  }
  if (!platter_) {
    return is_write ? medium_->WriteDurably(command, observer) : medium_->Read(command, observer);
  }
  pending_commands_.push_back({&command, &observer, is_write});
  if (!is_write) medium_->Read(command, *this);
  if (platter_->Enqueue(command, is_write, clock_.GetTime())) StartAccess();
}

void ModelledDevice::StartAccess() {
  const PlatterModel::Access& access = platter_->current_access();
  if (is_armed()) clock_.Disarm(*this);
  clock_.Arm(*this, access.end_time);
  const auto pending =
      std::ranges::find(pending_commands_, access.command, &PendingCommand::command);
  if (std::exchange(pending->is_queued_write, false)) medium_->WriteDurably(*access.command, *this);
}

void ModelledDevice::DropQueuedWrites() {
  for (PendingCommand& pending : pending_commands_) {
    // Without the step of the medium, the entry never completes again.
    if (std::exchange(pending.is_queued_write, false)) {
      pending.observer->HandleCompletion(*pending.command);
    }
  }
}

void ModelledDevice::HandleCompletion(DeviceCommand& command) {
  const auto pending =
      pending_commands_.back().command == &command
          ? pending_commands_.end() - 1
          : std::ranges::find(pending_commands_, &command, &PendingCommand::command);
  if (--pending->remaining_step_count > 0) return;
  CommandObserver& observer = *pending->observer;
  pending_commands_.erase(pending);
  observer.HandleCompletion(command);
}

void ModelledDevice::Fire() {
  const PlatterModel::Access access = platter_->current_access();
  platter_->FinishAccess();
  if (!platter_->empty()) StartAccess();
  access.command->service_time = access.end_time - access.start_time;
  busy_time_ += access.command->service_time;
  HandleCompletion(*access.command);
}

Future<Result<DevicePowerState>> ModelledDevice::GetPowerState() {
  if (state_ == DiskState::kOff) {
    return MakeReadyFuture<Result<DevicePowerState>>(DevicePowerState::kSlotOff);
  }
  return MakeReadyFuture<Result<DevicePowerState>>(
      state_ == DiskState::kIdle ? DevicePowerState::kSpinning : DevicePowerState::kStandby);
}

Future<Result<>> ModelledDevice::SpinUp() {
  if (state_ == DiskState::kIdle) return MakeReadyFuture(Result<>());
  ++spin_up_count_;
  const Duration duration =
      state_ == DiskState::kOff ? profile_.slot->power_on_time : profile_.spin_up_time;
  return StartTransition(DiskState::kSpinningUp, duration, DiskState::kIdle);
}

Future<Result<>> ModelledDevice::SpinDown() {
  if (state_ == DiskState::kStandby) return MakeReadyFuture(Result<>());
  return StartTransition(DiskState::kSpinningDown, profile_.spin_down_time, DiskState::kStandby);
}

Future<Result<>> ModelledDevice::PowerOffSlot() {
  if (!profile_.slot) return Device::PowerOffSlot();
  SPINDOWN_CHECK(state_ == DiskState::kStandby);
  SetState(DiskState::kOff);
  return MakeReadyFuture(Result<>());
}

Future<Result<>> ModelledDevice::StartTransition(DiskState state, Duration duration,
                                                 DiskState final_state) {
  SPINDOWN_CHECK(transition_.empty());
  SetState(state);
  const Promise<Result<>> promise;
  transition_.Spawn(FinishTransition(duration, final_state, promise));
  return promise.GetFuture();
}

Task<> ModelledDevice::FinishTransition(Duration duration, DiskState final_state,
                                        Promise<Result<>> promise) {
  co_await clock_.SleepFor(duration);
  SetState(final_state);
  promise.SetValue({});
}

void ModelledDevice::SetState(DiskState state) {
  const TimePoint now = clock_.GetTime();
  state_times_[std::to_underlying(state_)] += now - std::exchange(state_change_time_, now);
  state_ = state;
}

DiskStateTimes ModelledDevice::GetStateTimes() const {
  DiskStateTimes times = state_times_;
  times[std::to_underlying(state_)] += clock_.GetTime() - state_change_time_;
  times[std::to_underlying(DiskState::kIdle)] -= busy_time_;
  times[std::to_underlying(DiskState::kActive)] = busy_time_;
  return times;
}

DiskMeterReading ModelledDevice::ReadMeter() const {
  const DiskState state = is_armed() ? DiskState::kActive : state_;
  DiskMeterReading reading{
      .state = state, .watts = GetWatts(state), .spin_up_count = spin_up_count_};
  const DiskStateTimes times = GetStateTimes();
  for (size_t index = 0; index < times.size(); ++index) {
    reading.joules += GetWatts(static_cast<DiskState>(index)) * ToSeconds(times[index]);
  }
  return reading;
}

}  // namespace spindown
