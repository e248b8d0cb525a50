#pragma once

#include <algorithm>

#include "base/config/config.h"
#include "device/disk_profile.h"

namespace spindown {

// What a watt cap reserves for a powered server: a boot, or one spin-up while `used_disk_count` of
// its disks are active.
inline double GetPeakWatts(const NodeConfig& server, const DiskProfile& profile, size_t disk_count,
                           size_t used_disk_count) {
  const double running_watts = server.idle_watts + (profile.spin_up_watts - profile.standby_watts) +
                               (used_disk_count * (profile.active_watts - profile.standby_watts));
  return std::max(running_watts, server.boot_watts) + (disk_count * profile.standby_watts);
}

}  // namespace spindown
