#include "device/disk.h"

#include <algorithm>
#include <deque>

#include "device/disk_mechanism.h"
#include "device/disk_region.h"

namespace spindown {
namespace {

class SimulatedDisk final : public Disk {
 public:
  SimulatedDisk(DiskEnclosure& enclosure, uint32_t index)
      : mechanism_(enclosure, index),
        log_region_(enclosure, mechanism_, RegionKind::kLog, {0, enclosure.profile.log_capacity}),
        home_region_(enclosure, mechanism_, RegionKind::kHomes,
                     {log_region_.GetSize(), enclosure.profile.capacity - log_region_.GetSize()}) {}

  DiskRegion& GetLogRegion() override { return log_region_; }
  DiskRegion& GetHomeRegion() override { return home_region_; }
  DiskState GetState() const override { return mechanism_.GetState(); }
  void ApplyDirective(const DiskDirective& directive) override {
    mechanism_.ApplyDirective(directive);
  }
  void Wake() override { mechanism_.Wake(IoPriority::kClientRead); }
  DiskReport BuildReport() const override { return mechanism_.BuildReport(); }
  DiskUsage GetUsage() const override { return mechanism_.GetUsage(); }
  void InjectFault(const DiskFault& fault) override { mechanism_.InjectFault(fault); }

  DiskMeterReading ReadMeter() const { return mechanism_.ReadMeter(); }

 private:
  DiskMechanism mechanism_;
  DiskRegion log_region_;
  DiskRegion home_region_;
};

class SimulatedDiskArray final : public DiskArray {
 public:
  SimulatedDiskArray(Runtime& runtime, const Config& config) : enclosure_{runtime, config} {
    for (uint32_t index = 0; index < config.node.disk_count; ++index) {
      disks_.emplace_back(enclosure_, index);
    }
  }

  void SetOwner(uint64_t cluster_id, NodeId node) override {
    enclosure_.cluster_id = cluster_id;
    enclosure_.node = node;
  }

  uint32_t GetDiskCount() const override { return disks_.size(); }
  Disk& GetDisk(uint32_t index) override { return disks_.at(index); }

  void ApplyDirective(const NodeDirective& directive) override {
    const uint32_t own_limit = enclosure_.config.disk.max_concurrent_spin_ups;
    const uint32_t cap_limit = directive.max_concurrent_spin_ups;
    enclosure_.spin_up_limiter.SetLimit(cap_limit == 0 ? own_limit
                                                       : std::min(own_limit, cap_limit));
    for (size_t index = 0; index < std::min(disks_.size(), directive.disks.size()); ++index) {
      disks_[index].ApplyDirective(directive.disks[index]);
    }
  }

  WaitQueue& GetStateChangeQueue() override { return enclosure_.state_changed; }

  std::vector<DiskMeterReading> ReadMeters() const override {
    std::vector<DiskMeterReading> readings(disks_.size());
    std::ranges::transform(disks_, readings.begin(), &SimulatedDisk::ReadMeter);
    return readings;
  }

  Task<> CutPower() override {
    TaskScope tasks;
    for (SimulatedDisk& disk : disks_) {
      tasks.Spawn(disk.GetLogRegion().CutPower());
      tasks.Spawn(disk.GetHomeRegion().CutPower());
    }
    co_await tasks.Join();
  }

 private:
  DiskEnclosure enclosure_;
  std::deque<SimulatedDisk> disks_;
};

}  // namespace

std::unique_ptr<DiskArray> MakeDiskArray(Runtime& runtime, const Config& config) {
  return std::make_unique<SimulatedDiskArray>(runtime, config);
}

}  // namespace spindown
