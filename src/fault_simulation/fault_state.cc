#include "fault_simulation/fault_state.h"

namespace spindown::fault_simulation {

Task<> FaultState::WaitForFaultEnd() {
  if (!is_stopped) co_await context.clock.WaitFor(stopped, DrawDuration(random, 50ms, 90s));
}

VirtualProcess* FaultState::DrawProcess() {
  if (random.DrawBernoulli(0.6)) {
    SimulatedServer& server = context.DrawServer();
    return server.is_running() ? &server.GetProcess() : nullptr;
  }
  if (random.DrawBernoulli(0.5)) {
    return workload.gateways()[random.DrawBelow(workload.gateways().size())].FindProcess();
  }
  return cluster.FindControllerProcess(random.DrawBelow(context.scenario.cluster.controller_count));
}

SimulatedServer& FaultState::GetDamagedServer() {
  ++damage_count;
  if (context.damaged_node == 0) context.damaged_node = context.DrawServer().id();
  spdlog::info("the damaged machine is {}", FormatNodeName(context.damaged_node));
  return cluster.GetServer(context.damaged_node);
}

void FaultState::PowerOn(SimulatedServer& server) {
  const bool is_destroyed = context.is_machine_destroyed && context.IsDamaged(server.id());
  if (server.power().power_state() != BmcPowerState::kOff || !has_mains_power || is_destroyed) {
    return;
  }
  // The operator unplugs a removed server.
  if (context.GetMetadata<NodeRecord>(server.id()).is_removed) return;
  spdlog::info("power on {}", server.address());
  if (random.DrawBernoulli(0.5)) {
    server.power().PowerOnImmediately();
  } else {
    server.power().Reset(ResetType::kOn);
  }
}

}  // namespace spindown::fault_simulation
