#pragma once

#include <optional>

#include "fault_simulation/simulation_context.h"

namespace spindown::fault_simulation {

// Checks, from the servers' real power states and meters, that a hard cap is never exceeded once
// it is met. After a boot that no controller commanded, the cap must first be met again.
class CapChecker {
 public:
  explicit CapChecker(SimulationContext& context);

 private:
  struct PowerSample {
    uint32_t machine_count = 0;
    double watts = 0;
    uint64_t external_boot_count = 0;
  };

  Task<> SampleCluster();
  void CheckCap(const PowerCap& cap);
  std::optional<PowerCap> ReadHardCap();
  PowerSample MeasurePower();
  // True if the leader's plan fits its cap, and exactly the planned servers are powered.
  bool IsPlanExecuted();

  SimulationContext& context_;
  std::optional<PowerCap> cap_;
  TimePoint disturbance_time_;  // Of the last change of the cap or external boot.
  uint64_t external_boot_count_ = 0;
  bool is_met_ = false;
  TaskScope tasks_;
};

}  // namespace spindown::fault_simulation
