#pragma once

#include "policy/cluster_model.h"

namespace spindown {

// Demands nodes until enough sheddable ones are powered, with few boots.
ShedReserve PlanShedReserve(const ClusterModel& model);

}  // namespace spindown
