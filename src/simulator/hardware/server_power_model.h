#pragma once

#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/config/config.h"
#include "device/disk_profile.h"
#include "power/bmc_client.h"
#include "runtime/clock.h"
#include "runtime/task.h"
#include "simulator/hardware/energy_meter.h"

namespace spindown {

// The indexes of the disks whose slots are powered off.
using OffSlots = std::set<uint32_t>;

// The node process of a server, real or simulated, as its BMC controls it.
class ServerProcess {
 public:
  virtual ~ServerProcess() = default;

  // The boot has finished. Returns a nonzero process ID, or 0 if the process could not start.
  virtual uint32_t Start() = 0;
  // Asks the process to exit. ServerPowerModel::HandleShutdown follows, inline or later.
  virtual void RequestShutdown() = 0;
  // Ends the process and loses or tears its unsynced writes. Also called after a crash.
  virtual void CutPower() = 0;
  // DiskArray::ReadMeters of the running process. Empty if it has no readings yet.
  virtual std::vector<DiskMeterReading> ReadDiskMeters() = 0;
};

// What a BMC reports in addition to the power state.
enum class BmcSensors : uint8_t { kAll, kWattsOnly, kNone };

// The power states and the meters of one server. It starts powered off.
class ServerPowerModel {
 public:
  // The counters continue from those of `previous_reading`. The references must outlive the model.
  ServerPowerModel(Clock& model_clock, const Config& config, ServerProcess& process,
                   const BmcReading& previous_reading = {});

  // kOn has no effect on a server that is on, even if its process has crashed; during a shutdown it
  // boots the server afterwards. Nothing has an effect without mains power.
  void Reset(ResetType type);
  // Starts the process without the boot delay, at the start of a cluster. Requires the state kOff.
  void PowerOnImmediately();
  // Without mains power the server is off and draws nothing. It boots when power returns.
  void SetMainsPower(bool has_mains_power);

  // Call one of these when the process ends other than through CutPower, while ReadDiskMeters still
  // returns its last readings. After a shutdown the server powers off in node.shutdown_seconds.
  // After a crash it stays on, without a process, until it is reset.
  void HandleShutdown();
  void HandleCrash();

  BmcPowerState power_state() const { return power_state_; }
  // How often the server has left the state kOff.
  uint64_t power_on_count() const { return power_on_count_; }
  // As the last process left them. A mains failure or a new model turns every slot on.
  OffSlots GetOffSlots() const;
  // The true values, also while the sensors have failed.
  BmcReading GetReading();
  // What the BMC reports.
  BmcReading ReadSensors();

  const std::string& system_uuid() const { return system_uuid_; }
  void SetSystemUuid(std::string uuid) { system_uuid_ = std::move(uuid); }
  void SetSensors(BmcSensors sensors) { sensors_ = sensors; }

 private:
  // The share of one disk that the running process does not report.
  struct DiskAccount {
    DiskProfile profile;
    DiskState state = DiskState::kOff;
    EnergyMeter meter;
    uint64_t spin_up_count = 0;
    bool is_slot_off = false;
  };

  void SetPowerState(BmcPowerState state);
  void SetDiskState(DiskAccount& disk, DiskState state);
  void StartProcess();
  void DetachProcess();
  void ForceOff();
  Task<> Boot();
  Task<> ShutDown();

  Clock& clock_;
  const NodeConfig& config_;
  ServerProcess& process_;
  BmcPowerState power_state_ = BmcPowerState::kOff;
  std::string system_uuid_;
  BmcSensors sensors_ = BmcSensors::kAll;
  uint64_t power_on_count_ = 0;
  bool has_mains_power_ = true;
  bool should_boot_after_shutdown_ = false;
  uint32_t process_id_ = 0;
  EnergyMeter chassis_meter_;
  std::vector<DiskAccount> disks_;
  TaskScope transition_;
};

}  // namespace spindown
