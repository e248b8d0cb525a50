#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "base/config/config.h"
#include "device/disk.h"
#include "simulator/hardware/fault_device.h"
#include "simulator/hardware/modelled_device.h"
#include "simulator/hardware/server_power_model.h"

namespace spindown {

// The disks of a server without real drives, in the simulator or in a real process. Each device is
// a FaultDevice around a ModelledDevice around a FileDevice.
class SimulatedDisks final : public DiskArray {
 public:
  // The stem of the names of the flash device's files.
  static constexpr std::string_view kLogDeviceName = "flash";

  // Is applied to each FileDevice.
  using MediumWrapper = std::function<std::unique_ptr<Device>(std::unique_ptr<Device>)>;

  // Has config.node.GetDeviceCount() disks. `runtime` must outlive the object.
  SimulatedDisks(Runtime& runtime, const Config& config, const MediumWrapper& wrap_medium = {},
                 const OffSlots& off_slots = {});

  void InjectFault(uint32_t disk_index, const DiskFault& fault) {
    fault_devices_.at(disk_index)->InjectFault(fault);
  }
  // Accounts for accesses that the flow model estimates and does not submit.
  void AddLoad(uint32_t disk_index, IoPriority priority, Duration busy_time, uint64_t access_count);
  // These are cumulative since the construction.
  std::vector<DiskMeterReading> ReadMeters() const;
  IoStatistics GetStatistics(uint32_t disk_index) const;  // Includes AddLoad.
  DiskStateTimes GetStateTimes(uint32_t disk_index) const {
    return models_.at(disk_index)->GetStateTimes();
  }

  // Emulates a power cut in a real process, whose page cache would survive SIGKILL. No operation
  // completes any more, queued writes are lost, and those in progress are torn. The process
  // must exit when the task completes.
  Task<> CutPower();
  // The same for a VirtualStorage, which applies the tears when the process is destroyed.
  void CutPowerImmediately();

 private:
  void InterruptCommands();

  std::vector<FaultDevice*> fault_devices_;
  std::vector<ModelledDevice*> models_;
  std::map<uint32_t, IoStatistics> added_loads_;  // By disk index.
};

}  // namespace spindown
