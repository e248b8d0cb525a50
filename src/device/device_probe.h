#pragma once

#include <array>

#include "device/device.h"
#include "device/disk_health.h"
#include "device/disk_region.h"
#include "runtime/task.h"

namespace spindown {

// Returns whether the spinning `device` now executes the command that failed it. A write is
// repeated with other data and read back: like a power cut, the failed write could have destroyed
// its sectors. A device with a foreign superblock in one of `regions` fails the probe unmodified.
// Destroy the task only together with `device`.
Task<bool> ProbeDevice(Device& device, std::array<const DiskRegion*, 2> regions,
                       FailedCommand failed);

}  // namespace spindown
