#pragma once

// Batches optional moves by the servers of their other homes. A move ends with a drop, for which
// those homes must answer, so unordered moves would each cause a boot; see journal/boot-budget.md.

#include <span>

#include "policy/cluster_model.h"

namespace spindown {

// Adds `nodes` to the batch, or returns false and adds none. A batch of two or more servers grows
// only by servers that replace one that is powered solely for the shed reserve.
bool AddToMigrationBatch(ClusterModel& model, std::span<const NodeId> nodes);

// Keeps the servers of the batch powered, and removes those whose moves have ended.
MigrationBatch PlanMigrationBatch(const ClusterModel& model);

}  // namespace spindown
