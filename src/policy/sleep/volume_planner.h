#pragma once

#include "policy/cluster_model.h"

namespace spindown {

// Decides the power state of each volume, and estimates the read rate of each disk.
VolumeStates PlanVolumeStates(const ClusterModel& model);

}  // namespace spindown
