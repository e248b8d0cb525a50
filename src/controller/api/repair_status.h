#pragma once

#include <string>

#include "controller/volumes/volume_status.h"

namespace spindown {

// Returns what the repair or migration of `volume` does or waits for. Empty if it needs neither.
std::string DescribeRepair(const LeaderView& view, const VolumeEntry& volume,
                           const VolumeStatus& status);

}  // namespace spindown
