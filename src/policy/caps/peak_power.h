#pragma once

#include <algorithm>

#include "base/config/config.h"
#include "device/disk_profile.h"

namespace spindown {

// What a watt cap reserves for a running server: one spin-up while `used_disk_count` of its disks
// are active.
inline double GetPeakWatts(const NodeConfig& server, const DiskProfile& profile, size_t disk_count,
                           size_t used_disk_count) {
  return server.idle_watts + (profile.spin_up_watts - profile.standby_watts) +
         (used_disk_count * (profile.active_watts - profile.standby_watts)) +
         (disk_count * profile.standby_watts);
}

// What a watt cap reserves for a boot: all disks spin up together, and then all can be active.
inline double GetBootPeakWatts(const NodeConfig& server, const DiskProfile& profile,
                               size_t disk_count) {
  return std::max(server.boot_watts + (disk_count * profile.spin_up_watts),
                  GetPeakWatts(server, profile, disk_count, disk_count));
}

}  // namespace spindown
