#pragma once

#include <functional>
#include <memory>
#include <string>

#include "controller/leader.h"

namespace spindown::fault_simulation {

struct PlanCheckerOptions {
  std::function<std::vector<const Leader*>()> list_leaders;
  std::function<void(std::string)> report_violation;
};

// Returns the policy of `config`, which also checks the incremental parts of planning. Its input
// must equal the leader's state, and each plan that of a policy without summaries. Both plan
// incrementally at any number of volumes.
std::unique_ptr<PowerPolicy> MakeCheckedPolicy(const Config& config, PlanCheckerOptions options);

}  // namespace spindown::fault_simulation
