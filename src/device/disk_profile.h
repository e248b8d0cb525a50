#pragma once

#include "base/config/disk_config.h"
#include "base/device_info.h"
#include "base/identifiers.h"
#include "base/result.h"
#include "base/units.h"

namespace spindown {

// The parameters of a disk: a named profile with the overrides of a DiskConfig applied.
struct DiskProfile {
  uint64_t capacity = 0;  // Bytes, including the log. A multiple of 4 KiB, like `log_capacity`.
  uint64_t log_capacity = 0;

  // False for `passthrough`: requests take no modelled time, and the next four values are zero.
  bool has_mechanics = true;
  Duration rotation_time{};
  Duration track_seek_time{};
  Duration full_seek_time{};
  double transfer_bytes_per_second = 0;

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

// The size of the home region of a new disk.
uint64_t GetHomeRegionSize(const DiskConfig& config);

}  // namespace spindown
