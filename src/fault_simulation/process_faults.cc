#include "fault_simulation/process_faults.h"

#include <utility>

namespace spindown::fault_simulation {
namespace {

Task<> KillNode(FaultState& state) {
  SimulatedServer& server = state.context.DrawServer();
  spdlog::info("kill {}", server.address());
  server.KillProcess();
  co_await state.WaitForFaultEnd();
  if (server.is_running() || server.power().power_state() != BmcPowerState::kOn) co_return;
  spdlog::info("restart {}", server.address());
  server.RestartProcess();
}

Task<> CutNodePower(FaultState& state) {
  SimulatedServer& server = state.context.DrawServer();
  spdlog::info("cut the power of {}", server.address());
  server.power().Reset(ResetType::kForceOff);
  co_await state.WaitForFaultEnd();
  state.PowerOn(server);
}

// Lasts long enough for a repair to begin. Once the failed home is partial, the storage faults may
// hit the run's last readable home or the new one.
Task<> SuspendHomeNode(FaultState& state) {
  SimulationContext& context = state.context;
  const VolumeId volume = 1 + state.random.DrawBelow(context.scenario.volumes.size());
  const auto draw_home = [&] {
    const std::vector<RunState> runs = context.GetMetadata<VolumeState>(volume).runs;
    return runs.empty() ? HomeRecord()
                        : runs[0].homes[state.random.DrawBelow(runs[0].homes.size())];
  };
  const NodeId node = draw_home().disk.node;
  if (node == 0) co_return;
  SimulatedServer& server = state.cluster.GetServer(node);
  spdlog::info("keep {} from running", server.address());
  const TimePoint end_time = context.clock.GetTime() + DrawDuration(state.random, 20s, 3min);
  while (!state.is_stopped && context.clock.GetTime() < end_time) {
    if (server.is_running()) server.KillProcess();
    if (state.random.DrawBernoulli(0.05)) state.workload.TriggerBursts();
    if (const HomeRecord home = draw_home();
        context.damaged_node == 0 && home.IsPartial() && home.disk.node == node) {
      context.damaged_node = draw_home().disk.node;
    }
    co_await context.clock.SleepFor(200ms);
  }
  if (!server.is_running() && server.power().power_state() == BmcPowerState::kOn) {
    server.RestartProcess();
  }
}

Task<> CutMainsPower(FaultState& state) {
  if (!std::exchange(state.has_mains_power, false)) co_return;
  state.cluster.SetMainsPower(false);
  co_await state.WaitForFaultEnd();
  spdlog::info("restore the mains power");
  state.has_mains_power = true;
  state.cluster.SetMainsPower(true);
  for (const NodeId node : state.context.ListDestroyedNodes()) {
    state.cluster.GetServer(node).power().SetMainsPower(false);
  }
}

Task<> KillController(FaultState& state) {
  const uint32_t index = state.random.DrawBelow(state.context.scenario.cluster.controller_count);
  state.cluster.KillController(index);
  co_await state.WaitForFaultEnd();
  if (state.has_mains_power) state.cluster.StartController(index);
}

Task<> KillGateway(FaultState& state) {
  GatewayHost& gateway =
      state.workload.gateways()[state.random.DrawBelow(state.workload.gateways().size())];
  spdlog::info("kill {}", gateway.address());
  gateway.Kill();
  co_await state.WaitForFaultEnd();
  gateway.Start();
}

Task<> PauseProcess(FaultState& state) {
  VirtualProcess* process = state.DrawProcess();
  if (process == nullptr) co_return;
  const std::string address = process->network().GetLocalAddress();
  const TimerGroupId group = process->network().GetTimerGroup();
  spdlog::info("pause {}", address);
  process->Pause();
  co_await state.WaitForFaultEnd();
  spdlog::info("resume {}", address);
  // The process may have been destroyed meanwhile.
  state.context.world.scheduler().ResumeGroup(group);
}

Task<> JumpClock(FaultState& state) {
  if (VirtualProcess* process = state.DrawProcess()) {
    const Duration offset = DrawDuration(state.random, 1s, 1000h);
    process->clock().JumpWallTime(DrawChoice(state.random, {offset, -offset}));
  }
  co_return;
}

}  // namespace

std::vector<FaultType> ListProcessFaults() {
  return {
      {"fault.kill_node", KillNode},
      {"fault.cut_node_power", CutNodePower},
      {"fault.suspend_home_node", SuspendHomeNode},
      {"fault.cut_mains_power", CutMainsPower},
      {"fault.kill_controller", KillController},
      {"fault.kill_gateway", KillGateway},
      {"fault.pause_process", PauseProcess},
      {"fault.jump_clock", JumpClock},
  };
}

}  // namespace spindown::fault_simulation
