#pragma once

#include "workload/synthetic_workload.h"

namespace spindown {

// `office-week` without class labels, and with unscheduled periods of use instead of its all-night
// reads; see docs/evaluation/workloads.md.
SyntheticModel MakeLateWorkersModel(const SyntheticOptions& options);

}  // namespace spindown
