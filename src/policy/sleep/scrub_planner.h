#pragma once

#include "policy/cluster_model.h"

namespace spindown {

// Powers the servers and spins the disks that have not spun for long enough to scrub their homes in
// time. Requires the demands for volumes and for reclaim.
ScrubPlan PlanScrubs(const ClusterModel& model);

}  // namespace spindown
