#pragma once

#include <nlohmann/json.hpp>

#include <functional>
#include <ostream>
#include <string_view>
#include <vector>

#include "simulator/scenario.h"
#include "simulator/timeline.h"

namespace spindown {

struct SimulationProgress {
  std::string_view phase;
  Duration elapsed{};  // Virtual time since the start of the run.
  Duration duration{};
  uint64_t request_count = 0;
};

// Receivers of output while a simulation runs. Each is optional, and none affects the result.
struct SimulationOutputs {
  std::ostream* timeline = nullptr;
  std::ostream* event_log = nullptr;
  std::function<void(const SimulationProgress&)> report_progress;
};

struct SimulationResult {
  nlohmann::ordered_json report;  // The output of `simulate --json`.
  std::vector<TimelineRow> timeline;
};

// Runs `scenario` on the calling thread. Violated promises are part of the report. Fails if the
// volumes do not fit, the workload cannot be read, or the cluster stops completing requests.
Result<SimulationResult> RunSimulation(Scenario scenario, const SimulationOutputs& outputs = {});

}  // namespace spindown
