#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "workload/synthetic_workload.h"

namespace spindown {

// The synthetic workloads that consist of requests only, without faults or caps.
std::vector<std::string_view> ListWorkloadNames();

// Fails with kNotFound for a `name` that ListWorkloadNames does not return.
Result<std::unique_ptr<Workload>> MakeNamedWorkload(std::string_view name,
                                                    const SyntheticOptions& options);

}  // namespace spindown
