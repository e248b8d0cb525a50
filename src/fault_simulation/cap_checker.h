#pragma once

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
    bool has_concurrent_spin_ups = false;  // On one server.
    uint64_t external_boot_count = 0;
  };

  Task<> SampleCluster();
  void CheckCap(const PowerCap& cap, Revision revision);
  PowerSample MeasurePower();
  // False while the latest plan may have started before the leader knew `cap`.
  bool HasPlannedFor(const Leader& leader, const PowerCap& cap) const;
  // True if the leader's plan fits `cap`, and it knows that exactly those servers are powered.
  bool IsPlanExecuted(const PowerCap& cap);

  SimulationContext& context_;
  Revision cap_revision_ = 0;
  TimePoint disturbance_time_;  // Of the last change of the cap or external boot.
  uint64_t external_boot_count_ = 0;
  bool has_leader_cap_ = false;
  uint64_t outdated_plan_count_ = 0;
  bool is_met_ = false;
  TaskScope tasks_;
};

}  // namespace spindown::fault_simulation
