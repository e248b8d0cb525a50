#pragma once

#include <optional>
#include <string_view>

#include "base/identifiers.h"
#include "base/result.h"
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

// Records the failure of one disk, which lasts until the process restarts.
class DiskHealth {
 public:
  // The references must outlive the object.
  DiskHealth(Probes& probes, const DiskOwner& owner, uint32_t disk_index)
      : probes_(probes), owner_(owner), disk_index_(disk_index) {}

  // Has the code kIoError.
  const std::optional<Error>& failure() const { return failure_; }
  Task<> WaitForFailure();

  // Only the first call has an effect.
  void Fail(std::string_view reason);
  // Fails a persistently slow disk.
  void RecordServiceTime(Duration service_time);

 private:
  std::optional<Error> failure_;
  uint32_t slow_command_count_ = 0;  // Consecutive.
  Probes& probes_;
  const DiskOwner& owner_;
  uint32_t disk_index_;
  WaitQueue failed_;
};

}  // namespace spindown
