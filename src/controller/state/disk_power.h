#pragma once

#include "controller/state/leader_environment.h"
#include "device/disk_watts.h"
#include "metadata/schema.h"

namespace spindown {

// A node that release 0.1.0 started last has stored no DeviceInfo, so the settings describe it.
inline PowerCosts GetDiskPower(const LeaderEnvironment& environment, const NodeRecord& node,
                               size_t disk_index) {
  return disk_index < node.devices.size() ? node.devices[disk_index].power
                                          : environment.disk_profile().DescribeDevice().power;
}

// The highest watts of the disks of `node` in each state.
inline PowerCosts GetMaxDiskPower(const LeaderEnvironment& environment, const NodeRecord& node) {
  PowerCosts maximum;
  for (size_t index = 0; index < node.disk_count; ++index) {
    RaiseMaxWatts(GetDiskPower(environment, node, index), maximum);
  }
  return maximum;
}

}  // namespace spindown
