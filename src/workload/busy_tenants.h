#pragma once

#include "workload/synthetic_workload.h"

namespace spindown {

// `office-week` with more skew, and with scans, guest backups and overtime; see
// docs/evaluation/workloads.md.
SyntheticModel MakeBusyTenantsModel(const SyntheticOptions& options);

}  // namespace spindown
