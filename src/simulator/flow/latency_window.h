#pragma once

#include <vector>

#include "base/config/config.h"

namespace spindown::flow {

// The load of one spinning disk in one step of the flow model.
struct LatencyWindow {
  double read_rate = 0;  // Rates are per second.
  double append_rate = 0;
  double append_byte_rate = 0;
  double background_share = 0;  // Of the disk's time.
  uint64_t stored_size = 0;     // Reads and background work spread over this many bytes.
};

// Runs the load of `window` request by request on the real IoScheduler and GroupPacer and the
// simulator's mechanics, in a VirtualWorld of its own. Returns the disk latency of each read, and
// at least one. Never call it from a coroutine.
std::vector<Duration> RunLatencyWindow(const Config& config, const LatencyWindow& window,
                                       uint64_t seed);

}  // namespace spindown::flow
