#pragma once

#include <string_view>

#include "fault_simulation/client_workload.h"
#include "fault_simulation/simulation_context.h"

namespace spindown::fault_simulation {

// The state that the concurrent faults of one simulation share.
struct FaultState {
  // Waits for a random duration, or until the injection stops.
  Task<> WaitForFaultEnd();
  // Returns null if the drawn process is not running.
  VirtualProcess* DrawProcess();
  // Draws the machine that storage faults damage, unless one is already selected.
  SimulatedServer& GetDamagedServer();
  // Has no effect without mains power, or on a destroyed machine.
  void PowerOn(SimulatedServer& server);

  SimulationContext& context;
  ClientWorkload& workload;
  SimulatedCluster& cluster = context.cluster;
  VirtualFabric& fabric = context.world.fabric();
  Random& random = context.random;
  bool is_stopped = false;
  bool has_mains_power = true;
  uint64_t damage_count = 0;  // Calls of GetDamagedServer.
  WaitQueue stopped;
};

struct FaultType {
  std::string_view probe_name;
  Task<> (*inject)(FaultState& state);
};

}  // namespace spindown::fault_simulation
