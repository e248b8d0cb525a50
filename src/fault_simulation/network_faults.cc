#include "fault_simulation/network_faults.h"

#include <array>

namespace spindown::fault_simulation {
namespace {

std::string DrawAddress(FaultState& state) {
  if (state.random.DrawBernoulli(0.1)) return std::string(MemoryMetadataServer::kAddress);
  VirtualProcess* process = state.DrawProcess();
  return process != nullptr ? process->network().GetLocalAddress()
                            : state.context.DrawServer().address();
}

Task<> IsolateHost(FaultState& state) {
  const std::string address = DrawAddress(state);
  spdlog::info("isolate {}", address);
  state.fabric.Isolate(address);
  co_await state.WaitForFaultEnd();
  spdlog::info("reconnect {}", address);
  state.fabric.Reconnect(address);
}

Task<> PartitionLinks(FaultState& state) {
  const std::string address = DrawAddress(state);
  for (int count = DrawChoice(state.random, {1, 3, 10}); count > 0; --count) {
    std::array<std::string, 2> link = {address, DrawAddress(state)};
    if (state.random.DrawBernoulli(0.5)) std::swap(link[0], link[1]);
    spdlog::info("drop messages from {} to {}", link[0], link[1]);
    state.fabric.PartitionOneWay(link[0], link[1]);
  }
  co_await state.WaitForFaultEnd();
  spdlog::info("reconnect {}", address);
  state.fabric.Reconnect(address);
}

// The manager is replaced without noticing, and one gateway keeps using it.
Task<> PartitionManager(FaultState& state) {
  const VolumeId volume = 1 + state.random.DrawBelow(state.context.scenario.volumes.size());
  const std::array addresses = {state.context.GetMetadata<EpochRecord>(volume).manager_address,
                                state.workload.gateways().back().address()};
  spdlog::info("partition {} from the control plane", fmt::join(addresses, " and "));
  for (const std::string& address : addresses) {
    state.fabric.Partition(address, MemoryMetadataServer::kAddress);
    for (uint32_t index = 0; index < state.context.scenario.cluster.controller_count; ++index) {
      VirtualProcess* controller = state.cluster.FindControllerProcess(index);
      if (controller != nullptr) {
        state.fabric.Partition(address, controller->network().GetLocalAddress());
      }
    }
  }
  co_await state.context.clock.SleepFor(2 * state.cluster.config().controller.failure_timeout);
  state.workload.TriggerBursts();
  co_await state.WaitForFaultEnd();
  spdlog::info("reconnect {}", fmt::join(addresses, " and "));
  for (const std::string& address : addresses) state.fabric.Reconnect(address);
}

Task<> DelayHost(FaultState& state) {
  const std::string address = DrawAddress(state);
  const Duration delay = DrawDuration(state.random, 1ms, 10s);
  spdlog::info("delay the messages of {} by {} s", address, ToSeconds(delay));
  state.fabric.SetSendDelay(address, delay);
  co_await state.WaitForFaultEnd();
  state.fabric.SetSendDelay(address, {});
}

Task<> DisturbMessages(FaultState& state) {
  state.fabric.SetFaults({.loss_probability = DrawChoice(state.random, {0.0, 0.01, 0.1}),
                          .duplication_probability = DrawChoice(state.random, {0.0, 0.02, 0.3}),
                          .delay_probability = DrawChoice(state.random, {0.0, 0.02, 0.3}),
                          .max_delay = DrawDuration(state.random, 1ms, 1min)});
  co_await state.WaitForFaultEnd();
  state.fabric.SetFaults({});
}

Task<> DisturbMetadata(FaultState& state) {
  state.cluster.metadata().SetFaults(
      {.is_unavailable = state.random.DrawBernoulli(0.4),
       .unknown_outcome_probability = DrawChoice(state.random, {0.1, 0.6}),
       .max_extra_latency = DrawDuration(state.random, 1ms, 3s)});
  co_await state.WaitForFaultEnd();
  state.cluster.metadata().SetFaults({});
}

Task<> SilenceBmc(FaultState& state) {
  SimulatedServer& server = state.context.DrawServer();
  server.SetBmcResponsive(false);
  co_await state.WaitForFaultEnd();
  server.SetBmcResponsive(true);
}

Task<> FailPowerSensor(FaultState& state) {
  ServerPowerModel& power = state.context.DrawServer().power();
  power.SetSensors(DrawChoice(state.random, {BmcSensors::kNone, BmcSensors::kWattsOnly}));
  co_await state.WaitForFaultEnd();
  power.SetSensors(BmcSensors::kAll);
}

}  // namespace

std::vector<FaultType> ListNetworkFaults() {
  return {
      {"fault.isolate_host", IsolateHost},
      {"fault.partition_links", PartitionLinks},
      {"fault.partition_manager", PartitionManager},
      {"fault.delay_host", DelayHost},
      {"fault.disturb_messages", DisturbMessages},
      {"fault.disturb_metadata", DisturbMetadata},
      {"fault.silence_bmc", SilenceBmc},
      {"fault.fail_power_sensor", FailPowerSensor},
  };
}

}  // namespace spindown::fault_simulation
