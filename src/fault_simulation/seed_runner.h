#pragma once

#include <functional>

#include "base/result.h"
#include "fault_simulation/fault_simulation.h"

namespace spindown::fault_simulation {

struct SeedRange {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
};

// Runs each seed in its own child process, up to `job_count` at a time, and passes the results to
// `handle_result` in order of completion. A crash or a hang of a seed is a violation. Fails if a
// process cannot be started. Requires a single-threaded caller.
Result<> RunSeeds(SeedRange range, uint32_t job_count,
                  const std::function<void(const SeedResult&)>& handle_result);

}  // namespace spindown::fault_simulation
