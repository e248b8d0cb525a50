#pragma once

#include "simulator/simulation.h"

namespace spindown::flow {

// Returns a longer step for more volumes, since each step visits them all.
Duration ChooseDefaultStep(size_t volume_count);

// Runs `scenario` with the real controller and flow-level nodes; see docs/evaluation/flow-model.md.
// Its results are estimates. Fails with kInvalidArgument if Scenario::flow_step does not divide a
// minute, or if the scenario has a part that the model lacks.
Result<SimulationResult> RunFlowSimulation(Scenario scenario, const SimulationOutputs& outputs);

}  // namespace spindown::flow
