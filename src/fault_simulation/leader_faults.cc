#include "fault_simulation/leader_faults.h"

#include <algorithm>
#include <functional>

namespace spindown::fault_simulation {
namespace {

constexpr Duration kPollInterval = 500ms;
constexpr Duration kCheckDuration = 10s;

// Returns null once the injection has stopped. The result is valid until the next suspension.
Task<Leader*> WaitForLeaderState(FaultState& state, std::function<bool(const Leader&)> condition) {
  while (!state.is_stopped) {
    Leader* const leader = state.cluster.FindLeader();
    if (leader != nullptr && condition(*leader)) co_return leader;
    co_await state.context.clock.WaitFor(state.stopped, kPollInterval);
  }
  co_return nullptr;
}

// A node that has failed may be cut off, and still name the term of the paused leader.
bool HasRecovered(const Leader& leader) {
  const auto has_node = [&](NodePowerState power_state) {
    return std::ranges::any_of(leader.observation().nodes, [&](const auto& entry) {
      return entry.second.power_state == power_state;
    });
  };
  return !leader.is_emergency() && has_node(NodePowerState::kOn) &&
         !has_node(NodePowerState::kFailed);
}

}  // namespace

Task<> PauseLeaderInEmergency(FaultState& state) {
  SimulationContext& context = state.context;
  if (context.scenario.cluster.controller_count < 2) co_return;
  Leader* leader = co_await WaitForLeaderState(
      state, [](const Leader& current) { return current.limits().is_powering_off(); });
  if (leader == nullptr || !state.random.DrawBernoulli(0.5)) co_return;
  const uint64_t term = leader->store().term();
  const uint64_t term_id = leader->store().leader().term_id;
  VirtualProcess& process = *state.cluster.FindLeaderProcess();
  const TimerGroupId group = process.network().GetTimerGroup();
  spdlog::info("pause the leader of term {}", term);
  process.Pause();

  co_await state.WaitForFaultEnd();
  leader = co_await WaitForLeaderState(
      state, [&](const Leader& current) { return current.store().term() > term; });
  if (leader != nullptr) {
    leader->RestorePower({.should_clear_cap = false});
    leader = co_await WaitForLeaderState(state, HasRecovered);
  }
  const uint64_t reset_count = state.cluster.CountBmcResets(term_id);
  spdlog::info("resume the leader of term {}", term);
  context.world.scheduler().ResumeGroup(group);
  if (leader == nullptr) co_return;
  context.world.probes().RecordHit("fault.resume_deposed_leader");
  co_await context.clock.WaitFor(state.stopped, kCheckDuration);
  if (state.cluster.CountBmcResets(term_id) > reset_count) {
    context.ReportViolation("P3: the deposed leader of term {} has reset a server", term);
  }
}

}  // namespace spindown::fault_simulation
