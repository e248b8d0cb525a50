#pragma once

#include "base/config/config.h"
#include "base/device_info.h"
#include "base/identifiers.h"
#include "base/result.h"
#include "base/units.h"

namespace spindown {

// A log device has the layout of a disk. Its home region takes this much, and stays empty.
inline constexpr uint64_t kLogDeviceHomeSize = 16 * kMiB;

// The parameters of a disk: a named profile with the overrides of a DiskConfig applied.
struct DiskProfile {
  uint64_t capacity = 0;  // Bytes, including the log. A multiple of 4 KiB, like `log_capacity`.
  uint64_t log_capacity = 0;

  bool is_log_device = false;

  // False for `passthrough` and for flash, whose rotation and seek times are zero. Requests then
  // take modelled time only if the transfer rate is nonzero.
  bool has_mechanics = true;
  Duration rotation_time{};
  Duration track_seek_time{};
  Duration full_seek_time{};
  double transfer_bytes_per_second = 0;
  Duration flash_access_time{};

  double active_watts = 0;
  double idle_watts = 0;
  double standby_watts = 0;
  double spin_up_watts = 0;
  Duration spin_up_time{};
  Duration spin_down_time{};
  std::optional<SlotCosts> slot;

  // See DiskReport::is_slot_off. The state kOff alone stands for a server that is off.
  double GetWatts(DiskState state, bool is_slot_off = false) const;
  // A node spins up every disk when it starts, to check its generations. Those in slots that were
  // off have not done so during the boot.
  Duration GetNodeStartTime() const { return slot ? slot->power_on_time : 0s; }
  // The result has no identity.
  DeviceInfo DescribeDevice() const;
};

// Fails with kInvalidArgument if settings that are each within their bounds contradict each other.
Result<> ValidateDiskConfig(const DiskConfig& config);

// Requires a known `config.profile`.
DiskProfile ResolveDiskProfile(const DiskConfig& config);

// The reference flash device, with `capacity` bytes; see docs/design/disks.md.
DiskProfile MakeLogDeviceProfile(uint64_t capacity);
// Of the device `index` of a simulated server. Requires index < config.node.GetDeviceCount().
DiskProfile ResolveDeviceProfile(const Config& config, uint32_t index);

// The size of the home region of a new disk.
uint64_t GetHomeRegionSize(const DiskConfig& config);

}  // namespace spindown
