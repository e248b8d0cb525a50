#pragma once

#include <span>

#include "policy/cluster_model.h"

namespace spindown {

// Decides which disks of `idle_volumes` keep spinning. A volume is within the stall budget unless
// that leaves all its serving disks spinning, as it does if a stall would exceed the volume's own
// allowance. Requires the busy disks in `states`.
void SpendStallBudget(const ClusterModel& model, std::span<const VolumeModel* const> idle_volumes,
                      VolumeStates& states);

bool HasServingDisk(const VolumeStates& states, const VolumeModel& volume, StallDecision decision);

}  // namespace spindown
