#pragma once

#include "workload/synthetic_workload.h"

namespace spindown {

// The reference workload; see docs/workloads.md. The volumes and their schedules depend on the
// seed and the cluster's size, not on the start or the duration of the run.
SyntheticModel MakeOfficeWeekModel(const SyntheticOptions& options);

}  // namespace spindown
