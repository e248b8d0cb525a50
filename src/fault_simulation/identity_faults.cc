#include "fault_simulation/identity_faults.h"

#include "simulator/cluster/cloned_node.h"

namespace spindown::fault_simulation {
namespace {

// Starts a process that claims to be `claimed`, on an earlier copy of the directory of `source`.
// It may register only if it is a copy of `claimed`, whose own boot has ended.
Task<> StartClone(FaultState& state, SimulatedServer& source, SimulatedServer& claimed) {
  SimulationContext& context = state.context;
  const VirtualStorage::Snapshot files = source.storage().TakeSnapshot();
  co_await state.WaitForFaultEnd();
  const std::string address = fmt::format("clone{}:7000", ++state.damage_count);
  const NodeRecord initial_record = context.GetMetadata<NodeRecord>(claimed.id());
  const uint32_t start_count = claimed.start_count();
  const Leader* const leader = state.cluster.FindLeader();
  if (leader == nullptr || !leader->cluster().nodes().contains(claimed.id())) co_return;
  const NodeEntry& entry = leader->cluster().nodes().at(claimed.id());
  const bool was_serving = entry.process_id == start_count &&
                           entry.lifecycle.heartbeat_boot_id() == initial_record.boot_id;

  spdlog::info("start {} as {} on the directory of {}", address, claimed.address(),
               source.address());
  const ClonedNode clone(state.cluster, claimed.id(), files,
                         {.address = address, .id = claimed.id()});
  VirtualFabric& fabric = context.world.fabric();
  bool has_stopped = false;
  for (NodeRecord record = initial_record; record.address != address;
       record = context.GetMetadata<NodeRecord>(claimed.id())) {
    if (clone.outcome() || state.is_stopped) co_return;
    // A process also ends its boot, and stops listening, when a failed disk returns.
    has_stopped |= record.power_state != NodePowerState::kOn ||
                   fabric.GetHost(fabric.ResolveHost(claimed.address())).handler == nullptr;
    co_await context.clock.SleepFor(5ms);
  }
  if (was_serving && !has_stopped && claimed.is_running() && claimed.start_count() == start_count) {
    context.ReportViolation("identity: {} has displaced the running node {}", address,
                            FormatNodeName(claimed.id()));
  }
}

Task<> CloneDirectory(FaultState& state) {
  SimulatedServer& server = state.GetDamagedServer();
  return StartClone(state, server, server);
}

Task<> SwapDirectories(FaultState& state) {
  SimulatedServer& claimed = state.GetDamagedServer();
  return StartClone(state, state.context.DrawServer(), claimed);
}

}  // namespace

std::vector<FaultType> ListIdentityFaults() {
  return {{"fault.clone_directory", CloneDirectory}, {"fault.swap_directories", SwapDirectories}};
}

}  // namespace spindown::fault_simulation
