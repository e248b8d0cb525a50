#pragma once

#include "simulator/scenario.h"

namespace spindown {

// Turns `scenario` into `morning-surge`; see docs/evaluation/simulator.md. Unless disk.log_capacity
// is set, it sizes the logs so that the run appends twice their total capacity.
void BuildMorningSurge(Scenario& scenario, const SyntheticOptions& options);

}  // namespace spindown
