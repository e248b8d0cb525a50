#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "simulator/scenario.h"

namespace spindown {

// Volume indexes.
struct PrefillVolumes {
  std::vector<uint32_t> sleeping;  // Not empty.
  std::vector<uint32_t> awake;
};

// Prepares `morning-surge`. It lets the policy settle under light reads of the awake volumes. It
// then suspends the policy and all reclaim, and fills every log of the powered servers to 85% with
// real writes to the sleeping volumes.
std::unique_ptr<Preparation> MakeLogPrefill(PrefillVolumes volumes);

}  // namespace spindown
