#include "fault_simulation/rack_faults.h"

namespace spindown::fault_simulation {
namespace {

// A server without a label is a rack by itself.
std::vector<SimulatedServer*> DrawRack(FaultState& state) {
  const SimulatedServer& drawn = state.context.DrawServer();
  std::vector<SimulatedServer*> servers;
  for (SimulatedServer& server : state.cluster.servers()) {
    if (&server == &drawn || (!drawn.rack().empty() && server.rack() == drawn.rack())) {
      servers.push_back(&server);
    }
  }
  return servers;
}

Task<> DisconnectRack(FaultState& state) {
  const std::string rack = state.context.DrawServer().rack();
  spdlog::info("disconnect rack {}", rack);
  state.cluster.SetRackConnected(rack, false);
  co_await state.WaitForFaultEnd();
  co_await state.WaitForFaultEnd();
  spdlog::info("reconnect rack {}", rack);
  state.cluster.SetRackConnected(rack, true);
}

// The controllers and the metadata store still reach the rack, so its nodes do not fail.
Task<> PartitionRacks(FaultState& state) {
  const std::vector<SimulatedServer*> rack = DrawRack(state);
  spdlog::info("partition the rack of {} from the other servers", rack.front()->address());
  for (const SimulatedServer& other : state.cluster.servers()) {
    if (std::ranges::count(rack, &other) > 0) continue;
    for (const SimulatedServer* server : rack) {
      state.fabric.Partition(server->address(), other.address());
    }
  }
  co_await state.WaitForFaultEnd();
  spdlog::info("reconnect the rack of {}", rack.front()->address());
  for (const SimulatedServer* server : rack) state.fabric.Reconnect(server->address());
}

Task<> CutRackPower(FaultState& state) {
  const std::vector<SimulatedServer*> rack = DrawRack(state);
  spdlog::info("cut the power of the rack of {}", rack.front()->address());
  for (SimulatedServer* server : rack) server->power().Reset(ResetType::kForceOff);
  co_await state.WaitForFaultEnd();
  for (SimulatedServer* server : rack) state.PowerOn(*server);
}

// The fault model allows this instead of damage to one machine, but not after the failure of every
// other rack.
Task<> DestroyRack(FaultState& state) {
  SimulationContext& context = state.context;
  const std::vector<SimulatedServer*> rack = DrawRack(state);
  if (context.damaged_node != 0 || context.relaxed_racks.contains(rack.front()->rack())) co_return;
  spdlog::info("destroy the rack of {}", rack.front()->address());
  if (rack.size() > 1) context.world.probes().RecordHit("fault.rack_destroyed");
  context.damaged_node = rack.front()->id();
  context.is_machine_destroyed = true;
  for (SimulatedServer* server : rack) {
    context.destroyed_rack_nodes.insert(server->id());
    server->power().SetMainsPower(false);
  }
}

}  // namespace

std::vector<FaultType> ListRackFaults(const Scenario& scenario) {
  if (scenario.cluster.racks.empty()) return {};
  return {
      {"fault.disconnect_rack", DisconnectRack},
      {"fault.partition_racks", PartitionRacks},
      {"fault.cut_rack_power", CutRackPower},
      {"fault.destroy_rack", DestroyRack},
  };
}

}  // namespace spindown::fault_simulation
