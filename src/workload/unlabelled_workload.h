#pragma once

#include <memory>

#include "workload/workload.h"

namespace spindown {

// Sets the class of each volume to `standard`.
void RemoveClassLabels(std::span<WorkloadVolume> volumes);

// Returns `workload` without class labels. The requests do not change.
std::unique_ptr<Workload> MakeUnlabelledWorkload(std::unique_ptr<Workload> workload);

}  // namespace spindown
