#pragma once

#include <nlohmann/json_fwd.hpp>

#include "simulator/cluster/simulated_cluster.h"

namespace spindown {

// Adds the scrub fields to the `report` of a run of `duration`. The run must scrub 1/30 of the
// stored bytes for each day; the rest is added to its energy, at the active power of a disk.
void AccountForScrub(SimulatedCluster& cluster, Duration duration, uint64_t scrubbed_bytes,
                     nlohmann::ordered_json& report);

}  // namespace spindown
