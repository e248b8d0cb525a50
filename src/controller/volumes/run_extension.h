#pragma once

#include <cstdint>

#include "base/result.h"
#include "controller/state/cluster_state.h"
#include "metadata/schema.h"
#include "policy/placement/placer.h"

namespace spindown {

// Appends runs until record.GetPlacedSize(base_offset) is at least `size`. Fails with kNoSpace.
Result<> ExtendRuns(VolumeRecord& record, uint64_t base_offset, uint64_t size,
                    const RunPlacer& place_runs);

// Appends a run to the snapshot store on the disks of another run, which is then repaired like
// that one. Unlike ExtendRuns, it works while too few nodes or racks run. Only a failure
// elsewhere, and no drain, permits a run within one rack.
bool ExtendStoreInPlace(VolumeRecord& record, uint64_t length, const ClusterState& cluster);

// Returns the largest VolumeRecord::snapshot_unit_size whose units cross no run boundary.
uint64_t SelectSnapshotUnitSize(const VolumeRecord& record, uint64_t extent_size);

}  // namespace spindown
