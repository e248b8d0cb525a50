#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/identifiers.h"

namespace spindown {

struct QueuedAppend {
  VolumeId volume = 0;
  uint64_t size = 0;
  bool has_priority = false;
};

// Selects the appends of the next group commit from `appends`, which are in arrival order. Each
// volume gets an equal share of `max_size`, or a larger one with priority, and may use what the
// others leave. The result is a prefix of each volume's appends. It includes the oldest append, so
// that a large one cannot starve.
std::vector<bool> SelectFairAppends(std::span<const QueuedAppend> appends, uint64_t max_size);

// Selects all appends of each volume that has at most `max_volume_size` queued.
std::vector<bool> SelectQuietVolumes(std::span<const QueuedAppend> appends,
                                     uint64_t max_volume_size);

}  // namespace spindown
