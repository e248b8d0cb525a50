#pragma once

// The start/stop budget of a server's disks. Each spin-up and each boot spends one cycle of
// DiskModel::cycle_credit, which accrues at almost policy.max_disk_cycles_per_day.

#include <vector>

#include "metadata/cycle_budget_record.h"
#include "policy/cluster_model.h"

namespace spindown {

// Accrues the time since the previous plan, and charges the spin-ups and boots in it.
void UpdateCycleBudgets(ClusterModel& model);

// See PowerPolicy.
std::vector<CycleBudgetRecord> TakeChangedCycleBudgets(ClusterModel& model);

}  // namespace spindown
