#include "simulator/hardware/server_power_model.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace spindown {

ServerPowerModel::ServerPowerModel(Clock& model_clock, const Config& config, ServerProcess& process,
                                   const BmcReading& previous_reading)
    : clock_(model_clock),
      config_(config.node),
      process_(process),
      disks_(config.node.GetDeviceCount()) {
  for (uint32_t index = 0; index < disks_.size(); ++index) {
    disks_[index].profile = ResolveDeviceProfile(config, index);
  }
  chassis_meter_.AddJoules(previous_reading.joules);
  for (size_t index = 0; index < std::min(disks_.size(), previous_reading.disks.size()); ++index) {
    const DiskMeterReading& previous = previous_reading.disks[index];
    disks_[index].meter.AddJoules(previous.joules);
    disks_[index].spin_up_count = previous.spin_up_count;
    chassis_meter_.AddJoules(-previous.joules);
  }
  SetPowerState(BmcPowerState::kOff);
}

void ServerPowerModel::Reset(ResetType type) {
  if (!has_mains_power_) return;
  switch (type) {
    case ResetType::kOn:
      should_boot_after_shutdown_ = power_state_ == BmcPowerState::kPoweringOff;
      if (power_state_ == BmcPowerState::kOff) transition_.Spawn(Boot());
      break;
    case ResetType::kForceOff:
      ForceOff();
      break;
    case ResetType::kGracefulShutdown:
      should_boot_after_shutdown_ = false;
      if (process_id_ != 0) {
        process_.RequestShutdown();
      } else {
        HandleShutdown();
      }
      break;
    case ResetType::kForceRestart:
      ForceOff();
      transition_.Spawn(Boot());
      break;
  }
}

void ServerPowerModel::PowerOnImmediately() {
  SPINDOWN_CHECK(power_state_ == BmcPowerState::kOff);
  StartProcess();
}

void ServerPowerModel::SetMainsPower(bool has_mains_power) {
  if (std::exchange(has_mains_power_, has_mains_power) == has_mains_power) return;
  if (has_mains_power) {
    Reset(ResetType::kOn);
  } else {
    ForceOff();
    for (DiskAccount& disk : disks_) disk.is_slot_off = false;
  }
}

void ServerPowerModel::HandleShutdown() {
  if (power_state_ == BmcPowerState::kOff || power_state_ == BmcPowerState::kPoweringOff) return;
  DetachProcess();
  transition_.CancelAll();
  transition_.Spawn(ShutDown());
}

void ServerPowerModel::HandleCrash() { DetachProcess(); }

OffSlots ServerPowerModel::GetOffSlots() const {
  OffSlots slots;
  for (uint32_t index = 0; index < disks_.size(); ++index) {
    if (disks_[index].is_slot_off) slots.insert(index);
  }
  return slots;
}

BmcReading ServerPowerModel::GetReading() {
  const TimePoint now = clock_.GetTime();
  BmcReading reading{.power_state = power_state_,
                     .watts = chassis_meter_.watts(),
                     .joules = chassis_meter_.GetJoules(now),
                     .process_id = process_id_};
  if (process_id_ != 0) reading.disks = process_.ReadDiskMeters();
  for (size_t index = reading.disks.size(); index < disks_.size(); ++index) {
    reading.disks.push_back({.state = DiskState::kIdle, .watts = disks_[index].profile.idle_watts});
  }
  reading.disks.resize(disks_.size());
  for (size_t index = 0; index < disks_.size(); ++index) {
    const DiskAccount& account = disks_[index];
    DiskMeterReading& disk = reading.disks[index];
    if (process_id_ == 0) disk = {.state = account.state, .watts = account.meter.watts()};
    disk.joules += account.meter.GetJoules(now);
    disk.spin_up_count += account.spin_up_count;
    reading.watts += disk.watts;
    reading.joules += disk.joules;
  }
  return reading;
}

BmcReading ServerPowerModel::ReadSensors() {
  BmcReading reading = GetReading();
  if (sensors_ != BmcSensors::kAll) {
    const bool has_watts = sensors_ == BmcSensors::kWattsOnly;
    reading = {.power_state = power_state_,
               .watts = has_watts ? reading.watts : 0,
               .has_watts = has_watts,
               .has_joules = false};
  }
  reading.system_uuid = system_uuid_;
  return reading;
}

void ServerPowerModel::SetPowerState(BmcPowerState state) {
  if (power_state_ == BmcPowerState::kOff && state != BmcPowerState::kOff) {
    ++power_on_count_;
    for (DiskAccount& disk : disks_) disk.spin_up_count += disk.is_slot_off ? 0 : 1;
  }
  power_state_ = state;
  double watts = config_.idle_watts;
  if (state == BmcPowerState::kOff) {
    watts = has_mains_power_ ? config_.off_watts : 0;
    for (DiskAccount& disk : disks_) SetDiskState(disk, DiskState::kOff);
  } else if (state == BmcPowerState::kPoweringOn) {
    watts = config_.boot_watts;
    for (DiskAccount& disk : disks_) SetDiskState(disk, DiskState::kSpinningUp);
  }
  chassis_meter_.SetWatts(watts, clock_.GetTime());
}

void ServerPowerModel::SetDiskState(DiskAccount& disk, DiskState state) {
  disk.state = disk.is_slot_off ? DiskState::kOff : state;
  const bool is_enclosure_on = power_state_ != BmcPowerState::kOff;
  disk.meter.SetWatts(disk.profile.GetWatts(disk.state, disk.is_slot_off && is_enclosure_on),
                      clock_.GetTime());
}

void ServerPowerModel::StartProcess() {
  SetPowerState(BmcPowerState::kOn);
  process_id_ = process_.Start();
  if (process_id_ == 0) return;
  for (DiskAccount& disk : disks_) disk.meter.SetWatts(0, clock_.GetTime());
}

// Takes over the meters of the process. Its disks keep their state until the server is off.
void ServerPowerModel::DetachProcess() {
  if (std::exchange(process_id_, 0) == 0) return;
  std::vector<DiskMeterReading> readings = process_.ReadDiskMeters();
  readings.resize(disks_.size(), {.state = DiskState::kIdle});
  for (size_t index = 0; index < disks_.size(); ++index) {
    const DiskMeterReading& reading = readings[index];
    const bool is_spinning = IsSpinning(reading.state) || reading.state == DiskState::kSpinningUp;
    disks_[index].is_slot_off = reading.state == DiskState::kOff;
    SetDiskState(disks_[index], is_spinning ? DiskState::kIdle : DiskState::kStandby);
    disks_[index].meter.AddJoules(reading.joules);
    disks_[index].spin_up_count += reading.spin_up_count;
  }
}

void ServerPowerModel::ForceOff() {
  const bool was_on = power_state_ == BmcPowerState::kOn;
  transition_.CancelAll();
  should_boot_after_shutdown_ = false;
  DetachProcess();
  SetPowerState(BmcPowerState::kOff);
  if (was_on) process_.CutPower();
}

Task<> ServerPowerModel::Boot() {
  SetPowerState(BmcPowerState::kPoweringOn);
  const Duration spin_up_time = std::min(disks_.front().profile.spin_up_time, config_.boot_time);
  co_await clock_.SleepFor(spin_up_time);
  for (DiskAccount& disk : disks_) SetDiskState(disk, DiskState::kIdle);
  co_await clock_.SleepFor(config_.boot_time - spin_up_time);
  StartProcess();
}

Task<> ServerPowerModel::ShutDown() {
  SetPowerState(BmcPowerState::kPoweringOff);
  co_await clock_.SleepFor(config_.shutdown_time);
  SetPowerState(BmcPowerState::kOff);
  if (std::exchange(should_boot_after_shutdown_, false)) co_await Boot();
}

}  // namespace spindown
