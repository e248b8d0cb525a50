#pragma once

#include <span>

#include "policy/cluster_model.h"

namespace spindown {

// Decides which disks of `idle_volumes` keep spinning. A volume is within the stall budget unless
// that leaves all its serving disks spinning. Requires DiskModel::has_busy_volume.
void SpendStallBudget(ClusterModel& model, std::span<VolumeModel* const> idle_volumes);

}  // namespace spindown
