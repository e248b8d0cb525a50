#pragma once

#include "policy/cluster_model.h"

namespace spindown {

// Marks the disks that must spin for reads and repairs, on the nodes that are planned to be on.
DiskTable<DiskUse> PlanDiskUses(const ClusterModel& model);

// Requires that the home disks, the catch-ups and the log pairs have been planned.
DiskPlan BuildDiskPlan(const ClusterModel& model, const DiskModel& disk);

}  // namespace spindown
