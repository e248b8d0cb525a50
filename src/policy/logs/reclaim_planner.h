#pragma once

#include "policy/cluster_model.h"

namespace spindown {

// Starts and ends catch-ups, and demands their nodes. In a catch-up, a disk spins until it has
// reclaimed everything that was logged before. That bounds the age and size of off-loaded data. The
// disks of a server that is off catch up together.
ReclaimSchedule PlanCatchUps(const ClusterModel& model);

}  // namespace spindown
