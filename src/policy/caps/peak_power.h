#pragma once

#include <algorithm>

#include "base/config/config.h"
#include "base/device_info.h"

namespace spindown {

// What a watt cap reserves for a running server: one spin-up while all its disks are active. Unused
// disks count too, because a log or a repair spins them up without an admission.
inline double GetPeakWatts(const NodeConfig& server, const PowerCosts& disk, size_t disk_count) {
  return server.idle_watts + (disk.spin_up_watts - disk.standby_watts) +
         (disk_count * disk.active_watts);
}

// What a watt cap reserves for a boot: all disks spin up together, and then all can be active.
inline double GetBootPeakWatts(const NodeConfig& server, const PowerCosts& disk,
                               size_t disk_count) {
  return std::max(server.boot_watts + (disk_count * disk.spin_up_watts),
                  GetPeakWatts(server, disk, disk_count));
}

}  // namespace spindown
