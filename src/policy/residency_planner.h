#pragma once

#include "policy/cluster_model.h"

namespace spindown {

// Sets VolumeModel::is_resident. The result does not depend on placement, so that the moves which
// it causes do not change it.
void ClassifyResidentVolumes(ClusterModel& model);

}  // namespace spindown
