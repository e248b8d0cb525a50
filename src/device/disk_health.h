#pragma once

#include <optional>
#include <string_view>

#include "base/device_info.h"
#include "base/identifiers.h"
#include "base/lateness_history.h"
#include "base/result.h"
#include "device/io_context.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace spindown {

// What the superblocks of a server's disks must name.
struct DiskOwner {
  uint64_t cluster_id = 0;
  NodeId node = 0;
  // For a disk without a superblock; see DiskLayout::GetRegion.
  bool has_format2_size = false;
};

struct FailedCommand {
  CommandKind kind = CommandKind::kRead;
  ByteRange range;
};

// Probes a disk whose failure had another cause than a transfer.
inline constexpr FailedCommand kSuperblockRead{CommandKind::kRead, {0, kMaxPhysicalSectorSize}};

// True if a command for `size` bytes took 500 ms longer than its transfer at the device's rate.
bool IsSlowCommand(Duration service_time, uint64_t size, const AccessCosts& costs);

// Records the failure of one disk, which lasts for the rest of the node's boot.
class DiskHealth {
 public:
  // The references must outlive the object.
  DiskHealth(Probes& probes, const DiskOwner& owner, uint32_t disk_index)
      : probes_(probes), owner_(owner), disk_index_(disk_index) {}

  // Has the code kIoError.
  const std::optional<Error>& failure() const { return failure_; }
  // Set if the failure may be transient. The disk works again once this command succeeds.
  const std::optional<FailedCommand>& failed_command() const { return failed_command_; }
  Task<> WaitForFailure();

  // Only the first call has an effect.
  void Fail(std::string_view reason, std::optional<FailedCommand> command = std::nullopt);
  // Fails a disk whose commands persistently satisfy IsSlowCommand. `now` is model time.
  void RecordCommand(Duration service_time, uint64_t size, const AccessCosts& costs, TimePoint now);
  // Empty for a device without service times.
  const LatenessHistory& lateness() const { return lateness_; }

 private:
  std::optional<Error> failure_;
  std::optional<FailedCommand> failed_command_;
  uint32_t slow_command_count_ = 0;  // Consecutive.
  LatenessHistory lateness_;
  TimePoint next_sample_time_ = TimePoint::min();
  Probes& probes_;
  const DiskOwner& owner_;
  uint32_t disk_index_;
  WaitQueue failed_;
};

}  // namespace spindown
