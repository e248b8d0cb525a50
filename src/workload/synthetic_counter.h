#pragma once

#include <memory>

#include "workload/request_counter.h"
#include "workload/synthetic_workload.h"

namespace spindown {

// Draws counts with the rates of MakeSyntheticWorkload, in a time that does not depend on those
// rates. The per-minute variation and the bursts have the same distributions, but other values.
std::unique_ptr<RequestCounter> MakeSyntheticCounter(SyntheticModel model,
                                                     const SyntheticOptions& options);

}  // namespace spindown
