#pragma once

// The seeded fault simulation; see docs/evaluation/fault-simulation.md.

#include <cstdint>
#include <string>
#include <vector>

#include "base/units.h"

namespace spindown::fault_simulation {

struct SeedResult {
  uint64_t seed = 0;
  std::string violation;  // Empty if the seed passed.
  uint64_t request_count = 0;
  Duration simulated_time{};
  std::vector<std::string> hit_probes;
  bool operator==(const SeedResult&) const = default;
};

// Runs one seed. With `should_trace` it prints the faults, requests, metadata changes, probes and
// log messages to standard error, with their virtual times.
SeedResult SimulateSeed(uint64_t seed, bool should_trace = false);

}  // namespace spindown::fault_simulation
