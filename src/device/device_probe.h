#pragma once

#include "device/device.h"
#include "device/disk_health.h"
#include "runtime/task.h"

namespace spindown {

// Returns whether the spinning `device` now executes the command that failed it. A write is
// repeated with other data and read back: like a power cut, the failed write could have destroyed
// its sectors. Destroy the task only together with `device`.
Task<bool> ProbeDevice(Device& device, FailedCommand failed);

}  // namespace spindown
