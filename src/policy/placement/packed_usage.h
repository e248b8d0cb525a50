#pragma once

#include <span>
#include <vector>

#include "policy/placement/space_map.h"

namespace spindown {

// A lossless encoding that exists only in memory.
std::vector<char> PackUsage(const SpaceMap::VolumeUsage& usage);
SpaceMap::VolumeUsage UnpackUsage(std::span<const char> bytes);

}  // namespace spindown
