#include "device/disk.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "device/disk_region.h"

namespace spindown {

class DiskArray::DeviceStack final : public Disk {
 public:
  DeviceStack(DiskArray& array, uint32_t index, std::unique_ptr<Device> device)
      : device_(std::move(device)),
        layout_(AlignDown(device_->GetInfo().capacity, kMaxPhysicalSectorSize),
                array.options_.log_size),
        health_(array.runtime_.probes, array.owner_, index),
        spin_({.model_clock = array.runtime_.model_clock,
               .device = *device_,
               .health = health_,
               .limiter = array.spin_up_limiter_,
               .failure_timeout = array.options_.failure_timeout,
               .handle_state_change =
                   [this, &array] {
                     scheduler_.SubmitCommands();
                     array.state_changed_.NotifyAll();
                   },
               .prepare_spin_down = [this] { return AdvanceGenerations(); }}),
        scheduler_({.runtime = array.runtime_,
                    .device = *device_,
                    .spin = spin_,
                    .health = health_,
                    .log_range = layout_.GetRegion(RegionKind::kLog, false).parts[0],
                    .target_read_latency = array.options_.target_read_latency,
                    .failure_timeout = array.options_.failure_timeout}),
        log_region_({scheduler_, spin_, health_, device_->GetInfo(), layout_, array.owner_, index},
                    RegionKind::kLog),
        home_region_({scheduler_, spin_, health_, device_->GetInfo(), layout_, array.owner_, index},
                     RegionKind::kHomes) {
    spin_.Start();
    tasks_.Spawn(FailOnRemoval());
  }

  const DeviceInfo& GetInfo() const override { return device_->GetInfo(); }
  const DiskLayout& GetLayout() const override { return layout_; }
  DiskRegion& GetLogRegion() override { return log_region_; }
  DiskRegion& GetHomeRegion() override { return home_region_; }
  DiskState GetState() const override { return log_region_.GetState(); }
  void ApplyDirective(const DiskDirective& directive) override {
    spin_.SetIdleTimeout(directive.idle_timeout);
  }
  void Wake() override { spin_.Wake(IoPriority::kClientRead); }
  const IoStatistics& GetStatistics() const override { return scheduler_.statistics(); }

  DiskReport BuildReport() const override {
    const IoStatistics& statistics = GetStatistics();
    const auto& busy_times = statistics.busy_times;
    return {.state = GetState(),
            .spin_up_count = spin_.spin_up_count(),
            .client_read_count = statistics.client_read_count,
            .slow_client_read_count = statistics.slow_client_read_count,
            .client_read_busy_time = busy_times[std::to_underlying(IoPriority::kClientRead)],
            .busy_time = std::reduce(busy_times.begin(), busy_times.end())};
  }

 private:
  // An error has failed the disk.
  Task<> AdvanceGenerations() {
    for (DiskRegion* region : {&log_region_, &home_region_}) {
      if (region->is_mounted()) std::ignore = co_await region->AdvanceGeneration(0);
    }
  }

  Task<> FailOnRemoval() {
    const Error error = co_await device_->WaitForRemoval();
    health_.Fail(error.message);
  }

  std::unique_ptr<Device> device_;
  DiskLayout layout_;
  DiskHealth health_;
  SpinController spin_;
  IoScheduler scheduler_;
  DiskRegion log_region_;
  DiskRegion home_region_;
  TaskScope tasks_;
};

void DiskArray::AddDisk(std::unique_ptr<Device> device) {
  const DeviceInfo& info = device->GetInfo();
  SPINDOWN_CHECK(kMaxPhysicalSectorSize % info.physical_sector_size == 0 && info.queue_depth > 0);
  SPINDOWN_CHECK(options_.log_size < info.capacity);
  disks_.push_back(std::make_unique<DeviceStack>(*this, disks_.size(), std::move(device)));
}

void DiskArray::ApplyDirective(const NodeDirective& directive) {
  const uint32_t own_limit = options_.max_concurrent_spin_ups;
  const uint32_t cap_limit = directive.max_concurrent_spin_ups;
  spin_up_limiter_.SetLimit(cap_limit == 0 ? own_limit : std::min(own_limit, cap_limit));
  for (size_t index = 0; index < std::min(disks_.size(), directive.disks.size()); ++index) {
    disks_[index]->ApplyDirective(directive.disks[index]);
  }
}

}  // namespace spindown
