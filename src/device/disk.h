#pragma once

#include <memory>
#include <vector>

#include "base/config/config.h"
#include "device/block_device.h"
#include "device/device.h"
#include "device/disk_health.h"
#include "device/disk_layout.h"
#include "device/disk_profile.h"
#include "device/io_statistics.h"
#include "device/spin_up_limiter.h"
#include "rpc/control_messages.h"

namespace spindown {

// A device with its scheduler, its spin control and its two regions; see docs/design/disks.md.
//
// It becomes kFailed, until DiskArray::RestartDisks or the end of the process, after a device error
// other than a medium error, an overdue request, persistently slow accesses, or if a superblock
// names another disk or a newer format. Every operation then fails with kIoError.
class Disk {
 public:
  virtual ~Disk() = default;

  virtual const DeviceInfo& GetInfo() const = 0;
  virtual const DiskLayout& GetLayout() const = 0;
  virtual VersionedDevice& GetLogRegion() = 0;
  virtual VersionedDevice& GetHomeRegion() = 0;

  virtual DiskState GetState() const = 0;
  // Until the first directive, the disk neither spins up by itself nor spins down.
  virtual void ApplyDirective(const DiskDirective& directive) = 0;
  // Starts a spin-up if necessary, with the priority of a client read, and restarts the idle timer.
  virtual void Wake() = 0;
  // Sets every field except those that describe the contents of a region.
  virtual DiskReport BuildReport() const = 0;
  virtual const IoStatistics& GetStatistics() const = 0;
};

struct DiskArrayOptions {
  uint64_t log_size = 0;  // Of each disk other than a log device.
  uint32_t max_concurrent_spin_ups = 0;
  Duration failure_timeout{};
  Duration target_read_latency{};
};

inline DiskArrayOptions MakeDiskArrayOptions(const Config& config) {
  return {.log_size = ResolveDiskProfile(config.disk).log_capacity,
          .max_concurrent_spin_ups = config.disk.max_concurrent_spin_ups,
          .failure_timeout = config.disk.failure_timeout,
          .target_read_latency = config.policy.target_latency};
}

// The disks of one server. They must outlive the users of their regions.
class DiskArray {
 public:
  // `runtime` must outlive the array.
  DiskArray(Runtime& runtime, const DiskArrayOptions& options)
      : runtime_(runtime), options_(options), spin_up_limiter_(options.max_concurrent_spin_ups) {}
  virtual ~DiskArray() = default;

  // The disk gets the next index. Nothing is read or written before the first use of a region.
  void AddDisk(std::unique_ptr<Device> device);
  // Call this before SetOwner. Disks that carry labels are modified only now, and only if none of
  // them has another owner; otherwise it fails with kPermissionDenied.
  virtual Task<Result<>> ClaimDisks(uint64_t /*cluster_id*/, NodeId /*node*/) { co_return {}; }

  // Call these before the first use of a region; see DiskOwner.
  void SetOwner(uint64_t cluster_id, NodeId node) {
    owner_.cluster_id = cluster_id;
    owner_.node = node;
  }
  void SetFormat2Size(bool has_format2_size) { owner_.has_format2_size = has_format2_size; }
  void SetTargetReadLatency(Duration latency) { options_.target_read_latency = latency; }

  const DiskOwner& owner() const { return owner_; }
  uint32_t GetDiskCount() const { return disks_.size(); }
  Disk& GetDisk(uint32_t index) const { return *disks_.at(index); }
  // Applies `directive.disks` and `directive.max_concurrent_spin_ups`.
  void ApplyDirective(const NodeDirective& directive);
  // Notified when a disk changes its state, other than between kActive and kIdle.
  WaitQueue& GetStateChangeQueue() { return state_changed_; }

  // Completes when a disk that has a DiskHealth::failed_command has passed a probe.
  // The probes of one disk become rarer, also across RestartDisks.
  Task<> WaitForRecoveredDisk();
  // Awaits the operations in progress, and puts each working or recovered disk in the state after
  // AddDisk. Requires that nothing refers to a disk.
  Task<> RestartDisks();

 private:
  class DeviceStack;

  DeviceStack& GetStack(uint32_t index) const;
  uint64_t GetLogSize(const DeviceInfo& device) const {
    return device.is_log_device() ? device.dedicated_log_size : options_.log_size;
  }

  Runtime& runtime_;
  DiskArrayOptions options_;
  DiskOwner owner_;
  SpinUpLimiter spin_up_limiter_;
  WaitQueue state_changed_;
  WaitQueue disk_recovered_;
  std::vector<std::unique_ptr<Disk>> disks_;
};

}  // namespace spindown
