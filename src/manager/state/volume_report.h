#pragma once

#include "manager/state/stream_table.h"
#include "manager/state/write_pressure.h"

namespace spindown::manager {

// Fills all fields but the layout revision and those of VolumeMetrics.
VolumeReport BuildVolumeReport(const VolumeContext& volume, const RunTable& runs,
                               const StreamTable& streams, const WritePressure& pressure,
                               const VolumeState& stored_state);

}  // namespace spindown::manager
