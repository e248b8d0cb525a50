#pragma once

#include "policy/cluster_model.h"

namespace spindown {

// True within the hours in which the reserve is kept.
bool IsReserveScheduled(const PolicyConfig& policy, WallTime time);

// Demands nodes until enough sheddable ones are powered, with few boots.
ReservePlan PlanShedReserve(const ClusterModel& model);

}  // namespace spindown
