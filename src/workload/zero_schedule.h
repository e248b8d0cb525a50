#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "base/units.h"

namespace spindown {

// Includes both ends.
struct TimeInterval {
  Duration start_time{};
  Duration end_time{};
};

// The history of one register, initially zero, reduced to whether its value is zero.
struct ZeroConstraints {
  // The value is nonzero between the ends of each. Sorted. None overlaps another one, or has an
  // interval of the other members strictly within it.
  std::vector<TimeInterval> nonzero_zones;
  // Each of these takes effect at one instant of its interval.
  std::vector<TimeInterval> nonzero_writes;
  std::vector<TimeInterval> zeroing_writes;
  std::vector<TimeInterval> zero_reads;
};

// Returns nothing if some order of the writes lets all `zero_reads` return zeros, and otherwise the
// index of a read for which no zeroing write remains. Takes O(n log n) time.
std::optional<size_t> FindUnexplainedZeroRead(const ZeroConstraints& constraints);

}  // namespace spindown
