#pragma once

#include "fault_simulation/simulation_context.h"

namespace spindown::fault_simulation {

// Checks that the leader avoids only disks that a fault has affected, and no more nodes or disks
// than controller.max_slow_percent allows.
class OutlierChecker {
 public:
  explicit OutlierChecker(SimulationContext& context) : context_(context) {}

  // Call it after each event.
  void CheckSlowUnits();

 private:
  SimulationContext& context_;
  TimePoint next_check_time_;
};

}  // namespace spindown::fault_simulation
