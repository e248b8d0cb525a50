#pragma once

#include <cstdint>
#include <vector>

#include "device/device.h"

namespace spindown {

// The command queue and the mechanics of a drive; see docs/design/disks.md. It reads no clock, so a
// late timer changes no result.
class PlatterModel {
 public:
  static constexpr uint32_t kQueueDepth = 32;
  // A command that has waited this long precedes nearer ones.
  static constexpr Duration kMaxWaitTime = 100ms;
  // From the submission of a command until the drive can act on it.
  static constexpr Duration kCommandOverhead = 50us;

  // The interval in which the drive serves one command.
  struct Access {
    DeviceCommand* command = nullptr;
    TimePoint start_time;
    TimePoint end_time;
  };

  // Requires a transfer rate. `initial_angle` is the platter's position at the clock's epoch, as a
  // fraction of a rotation. A device without rotation serves its commands in order, and each takes
  // `flash_access_time` and its transfer.
  PlatterModel(const DeviceInfo& info, double initial_angle, Duration flash_access_time = {});

  Duration GetSeekTime(int64_t track_distance) const;

  bool empty() const { return queue_.empty(); }
  // The access that ends next. Requires a command.
  const Access& current_access() const { return access_; }

  // Returns true if `command` has become the current access, which is fixed once it has started.
  // `submit_time` must not decrease.
  bool Enqueue(DeviceCommand& command, bool is_write, TimePoint submit_time);
  // Removes the current access and selects the next one.
  void FinishAccess();

 private:
  // All tracks have the same length, and a sequential transfer crosses them without a delay.
  struct Position {
    int64_t track = 0;
    Duration angle{};  // The rotation time from the first sector of the track.
  };
  struct Entry {
    DeviceCommand* command = nullptr;
    TimePoint submit_time;
    Position start;
    Position end;
    bool is_partial_write = false;
  };

  Position Locate(uint64_t offset) const;
  // From the start of the current access.
  Duration GetPositioningTime(const Entry& entry) const;
  bool CanOvertake(const Entry& entry) const;
  void SelectAccess();
  void SelectFlashAccess();
  void SetAccess(size_t index, Duration positioning_time);

  std::vector<Entry> queue_;  // In the order of submission, including the current access.
  Access access_;
  size_t access_index_ = 0;
  Duration access_positioning_time_{};
  Position head_;  // At the start of the current access.

  Duration flash_access_time_;
  double transfer_bytes_per_second_;
  Duration rotation_time_;
  Duration track_seek_time_;
  Duration initial_angle_;
  int64_t sectors_per_track_;
  uint64_t physical_sector_size_;
  double seek_coefficient_ns_;
};

}  // namespace spindown
