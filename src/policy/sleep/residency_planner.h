#pragma once

#include "policy/cluster_model.h"

namespace spindown {

// Sets VolumeModel::is_resident and VolumeModel::needs_core.
void ClassifyResidentVolumes(ClusterModel& model);

}  // namespace spindown
