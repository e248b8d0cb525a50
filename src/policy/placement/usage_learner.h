#pragma once

#include "policy/cluster_model.h"
#include "policy/forecast/stall_risk.h"

namespace spindown {

// Learns each volume's UsageHistory, read shares and residency, and the PlacementPrices, from the
// reports and the previous plan.
void LearnUsage(ClusterModel& model);

// The reads per second that would stall if all disks of the idle `volume` were in standby.
double EstimateStallRate(const VolumeModel& volume, const StallRisk& risk);

}  // namespace spindown
