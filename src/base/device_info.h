#pragma once

// These structs are part of the wire and metadata formats: append fields at the end.

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>

#include "base/units.h"

namespace spindown {

// The unit in which every stored structure is aligned. No device may have larger sectors.
inline constexpr uint64_t kMaxPhysicalSectorSize = 4 * kKiB;

// All values are zero for a device whose access time does not depend on the offset.
struct AccessCosts {
  Duration rotation_time{};
  Duration track_seek_time{};
  Duration full_seek_time{};
  double transfer_bytes_per_second = 0;

  // The mean seek and rotational delay of a random access.
  Duration GetPositioningTime() const {
    return track_seek_time + ((full_seek_time - track_seek_time) * 8 / 15) + (rotation_time / 2);
  }
  // The bytes whose transfer takes as long as the positioning.
  uint64_t GetBreakEvenSize() const {
    return static_cast<uint64_t>(ToSeconds(GetPositioningTime()) * transfer_bytes_per_second);
  }
  bool operator==(const AccessCosts&) const = default;
};

// Of a disk whose enclosure can power its slot off.
struct SlotCosts {
  double off_watts = 0;
  Duration power_on_time{};  // Until the disk serves. It draws spin-up power meanwhile.
  bool operator==(const SlotCosts&) const = default;
};

struct PowerCosts {
  double active_watts = 0;
  double idle_watts = 0;
  double standby_watts = 0;
  double spin_up_watts = 0;
  Duration spin_up_time{};
  Duration spin_down_time{};
  std::optional<SlotCosts> slot;

  // The longest time for which a request can wait for the stopped disk.
  Duration GetMaxWakeTime() const {
    return std::max(spin_up_time, slot.value_or(SlotCosts{}).power_on_time);
  }
  bool operator==(const PowerCosts&) const = default;
};

// The constant properties of one disk.
struct DeviceInfo {
  std::string identity;  // Names the device to an operator.
  uint64_t capacity = 0;
  // A write of part of a physical sector is slow, and a power cut can destroy all of that sector.
  uint64_t physical_sector_size = kMaxPhysicalSectorSize;
  uint32_t queue_depth = 32;  // The most commands that may be outstanding.
  AccessCosts access;
  PowerCosts power;
  // Nonzero for a flash device that holds a log of this size, takes no homes and never sleeps.
  uint64_t dedicated_log_size = 0;

  bool is_log_device() const { return dedicated_log_size > 0; }
  bool operator==(const DeviceInfo&) const = default;
};

}  // namespace spindown
