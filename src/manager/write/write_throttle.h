#pragma once

#include <cstdint>

#include "base/units.h"

namespace spindown::manager {

// Returns the time from the admission of a write with `data_size` bytes to that of the next one.
// `fill_fraction` is that of the best log or of the volume's backlog bound, if that is higher.
Duration ComputeThrottleDelay(double fill_fraction, uint64_t data_size);

// Returns the fill of a log at which the writes of a volume stop. It is lower for a volume that
// uses more of its share, so that the last space remains for the others.
double GetFullLogThreshold(double share_fraction, bool has_priority);

}  // namespace spindown::manager
