#pragma once

// Batches optional moves by the servers of their other homes. A move ends with a drop, for which
// those homes must answer, so unordered moves would each cause a boot; see journal/boot-budget.md.

#include <span>

#include "policy/cluster_model.h"

namespace spindown {

// False if the server of `home` cannot boot, or its disks have overdrawn their start/stop budget.
bool CanJoinMigrationBatch(const ClusterModel& model, DiskId home);
// The disk energy of powering `node` for one short batch.
double EstimateBatchJoules(const ClusterModel& model, NodeId node);
// Adds the servers of all `homes`, or returns false and adds none.
bool AddToMigrationBatch(ClusterModel& model, std::span<const DiskId> homes);

// True if a source or a target keeps spinning for its next move, which would otherwise cost a
// start/stop cycle.
bool IsHeldForMoves(const ClusterModel& model, DiskId disk);

// Keeps the servers of the batch powered, and removes those whose moves have ended.
MigrationBatch PlanMigrationBatch(const ClusterModel& model);

}  // namespace spindown
