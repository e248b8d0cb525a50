#pragma once

#include <array>
#include <memory>
#include <vector>

#include "base/config/config.h"
#include "device/block_device.h"
#include "device/disk_profile.h"
#include "power/bmc_client.h"
#include "rpc/control_messages.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace spindown {

// An injected fault lasts until the process restarts.
struct DiskFault {
  bool is_failed = false;
  bool is_spin_up_stuck = false;  // The next spin-up never ends, which fails the disk.
  Duration access_delay{};        // Added to each access. From 500 ms it soon fails the disk.
};

// Cumulative since the construction of the disk.
struct DiskUsage {
  std::array<Duration, 7> state_times{};    // Indexed by DiskState.
  std::array<Duration, 4> busy_times{};     // Indexed by IoPriority.
  std::array<uint64_t, 4> access_counts{};  // Ranges read or written, indexed by IoPriority.
};

// A simulated disk; see docs/disks.md. It starts in standby and opens its files on first use.
//
// It becomes kFailed, until the process restarts, after a host I/O error (including a failed sync
// and a full file system), stalled host I/O, an overdue spin-up, persistently slow accesses, or if
// its superblock names another disk or a newer format. Every operation then fails with kIoError.
class Disk {
 public:
  virtual ~Disk() = default;

  // DiskProfile::log_capacity bytes.
  virtual VersionedDevice& GetLogRegion() = 0;
  // The rest of DiskProfile::capacity.
  virtual VersionedDevice& GetHomeRegion() = 0;

  virtual DiskState GetState() const = 0;
  // Until the first directive, the disk neither spins up by itself nor spins down.
  virtual void ApplyDirective(const DiskDirective& directive) = 0;
  // Starts a spin-up if necessary, with the priority of a client read, and restarts the idle timer.
  virtual void Wake() = 0;
  // Sets every field except those that describe the log.
  virtual DiskReport BuildReport() const = 0;
  virtual DiskUsage GetUsage() const = 0;
  virtual void InjectFault(const DiskFault& fault) = 0;
};

// The disks of one server. They must outlive the users of their regions.
class DiskArray {
 public:
  virtual ~DiskArray() = default;

  // Sets the owner that the superblocks must name. Call it before the first I/O.
  virtual void SetOwner(uint64_t cluster_id, NodeId node) = 0;

  virtual uint32_t GetDiskCount() const = 0;
  virtual Disk& GetDisk(uint32_t index) = 0;
  // Applies `directive.disks` and `directive.max_concurrent_spin_ups`.
  virtual void ApplyDirective(const NodeDirective& directive) = 0;
  // Notified when a disk changes its state, other than between kActive and kIdle.
  virtual WaitQueue& GetStateChangeQueue() = 0;
  // One reading for each disk, cumulative since the construction of the array.
  virtual std::vector<DiskMeterReading> ReadMeters() const = 0;

  // Emulates a power cut in a real process, whose page cache would survive SIGKILL. No operation
  // completes any more, queued writes are lost, and writes in progress are torn. The process must
  // exit when the task completes.
  virtual Task<> CutPower() = 0;
};

// Returns config.node.disk_count disks. Performs no I/O. The arguments must outlive the result.
std::unique_ptr<DiskArray> MakeDiskArray(Runtime& runtime, const Config& config);

}  // namespace spindown
