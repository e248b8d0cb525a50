#pragma once

#include <array>
#include <cstdint>

#include "base/units.h"

namespace spindown {

// Cumulative since the construction of a disk. Times are model times.
struct IoStatistics {
  std::array<Duration, 4> busy_times{};     // Indexed by IoPriority.
  std::array<uint64_t, 4> access_counts{};  // Read and write commands, indexed by IoPriority.
  // See DiskReport.
  uint64_t client_read_count = 0;
  uint64_t slow_client_read_count = 0;
};

}  // namespace spindown
