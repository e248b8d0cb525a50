#pragma once

// Workloads that break the assumptions of a power policy; see docs/evaluation/workloads.md. They
// have the volumes of `office-week`, and its archives behave as they do there.

#include "workload/synthetic_workload.h"

namespace spindown {

// Each day's office hours are displaced by a new amount, and any five days of seven are workdays.
SyntheticModel MakeShiftingScheduleModel(const SyntheticOptions& options);

// The request rates move to other volumes every three hours, and half of the volumes are idle.
SyntheticModel MakeMovingHotSetModel(const SyntheticOptions& options);

// Adds periodic cold reads, and off-hours bursts that hit half of the volumes at once.
SyntheticModel MakeNightPollersModel(const SyntheticOptions& options);

// One volume saturates its disks with random reads in one minute of five, and its logs with an
// import in another.
SyntheticModel MakeNoisyTenantModel(const SyntheticOptions& options);

}  // namespace spindown
