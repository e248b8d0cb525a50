#include "simulator/hardware/simulated_disks.h"

#include "device/file_device.h"

namespace spindown {

SimulatedDisks::SimulatedDisks(Runtime& runtime, const Config& config,
                               const MediumWrapper& wrap_medium, const OffSlots& off_slots)
    : DiskArray(runtime, MakeDiskArrayOptions(config)) {
  for (uint32_t index = 0; index < config.node.GetDeviceCount(); ++index) {
    const DiskProfile profile = ResolveDeviceProfile(config, index);
    // The page cache keeps the host's latency out of the modelled one.
    std::unique_ptr<Device> file = std::make_unique<FileDevice>(
        runtime.storage,
        FileDeviceOptions{.name = profile.is_log_device ? std::string(kLogDeviceName)
                                                        : fmt::format("disk{:02}", index),
                          .capacity = profile.capacity,
                          .log_size = profile.log_capacity,
                          .uses_direct_io = profile.transfer_bytes_per_second == 0});
    Device& medium = *file;
    if (wrap_medium) file = wrap_medium(std::move(file));
    auto model =
        std::make_unique<ModelledDevice>(std::move(file), runtime.model_clock, profile,
                                         runtime.random.DrawFraction(), off_slots.contains(index));
    models_.push_back(model.get());
    auto device = std::make_unique<FaultDevice>(std::move(model), medium, runtime.model_clock,
                                                runtime.random);
    fault_devices_.push_back(device.get());
    AddDisk(std::move(device));
  }
}

void SimulatedDisks::AddLoad(uint32_t disk_index, IoPriority priority, Duration busy_time,
                             uint64_t access_count) {
  models_.at(disk_index)->AddBusyTime(busy_time);
  IoStatistics& load = added_loads_[disk_index];
  load.busy_times[std::to_underlying(priority)] += busy_time;
  load.access_counts[std::to_underlying(priority)] += access_count;
}

IoStatistics SimulatedDisks::GetStatistics(uint32_t disk_index) const {
  IoStatistics statistics = GetDisk(disk_index).GetStatistics();
  const auto load = added_loads_.find(disk_index);
  if (load == added_loads_.end()) return statistics;
  for (size_t index = 0; index < statistics.busy_times.size(); ++index) {
    statistics.busy_times[index] += load->second.busy_times[index];
    statistics.access_counts[index] += load->second.access_counts[index];
  }
  return statistics;
}

std::vector<DiskMeterReading> SimulatedDisks::ReadMeters() const {
  std::vector<DiskMeterReading> readings;
  readings.reserve(GetDiskCount());
  for (uint32_t index = 0; index < GetDiskCount(); ++index) {
    DiskMeterReading& reading = readings.emplace_back(models_[index]->ReadMeter());
    if (GetDisk(index).GetState() == DiskState::kFailed) {
      reading.state = DiskState::kFailed;
    }
  }
  return readings;
}

Task<> SimulatedDisks::CutPower() {
  InterruptCommands();
  for (FaultDevice* device : fault_devices_) {
    co_await device->WaitForWrites();
    device->TearInterruptedWrites();
  }
  for (FaultDevice* device : fault_devices_) co_await device->WaitForWrites();
}

void SimulatedDisks::CutPowerImmediately() {
  InterruptCommands();
  for (FaultDevice* device : fault_devices_) device->TearInterruptedWrites();
}

void SimulatedDisks::InterruptCommands() {
  for (uint32_t index = 0; index < GetDiskCount(); ++index) {
    fault_devices_[index]->CutPower([&] { models_[index]->DropQueuedWrites(); });
  }
}

}  // namespace spindown
