#pragma once

#include "policy/cluster_model.h"

namespace spindown {

// Gives the volumes with sustained long writes their own log pairs, on disks that serve no reads
// and no other log, and a manager on a node with few others. It powers further nodes for that,
// as long as the remaining ones can form the shed reserve. Under a cap it assigns nothing.
BulkPlan PlanBulkWriters(const ClusterModel& model);

// True if bulk writes to `disk` would delay reads, or the appends of a log group.
bool HasOtherClients(const ClusterModel& model, const DiskModel& disk);

// Returns the index of the run that a writer has reached, if it fills `volume` from the start.
std::optional<uint32_t> FindImportedRun(const VolumeObservation& volume);

}  // namespace spindown
