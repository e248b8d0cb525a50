#include "fault_simulation/power_command_checker.h"

#include <algorithm>
#include <functional>
#include <optional>

#include "deployment/power_commands.h"
#include "fault_simulation/operator_commands.h"
#include "fault_simulation/simulated_session.h"

namespace spindown::fault_simulation {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kEmergencyDeadline = 4min;  // Exceeds kMaxBmcStateDelay.
constexpr Duration kMaxEmergencyDuration = 3min;
constexpr Duration kTransitionTimeout = 2min;
constexpr Duration kResumeCheckDuration = 10s;

class PowerCommandChecker {
 public:
  explicit PowerCommandChecker(SimulationContext& context) : context_(context) {}

  Task<> CheckCommand() {
    std::ignore = co_await CallApi(context_, MakePolicyRequest("always-on"));
    co_await (random_.DrawBernoulli(0.6) ? CheckEmergency() : CheckCap());
    co_await RestoreCluster(context_);
    co_await WaitUntil([&] { return CountStoppedNodes() == 0; }, kTransitionTimeout);
    co_await context_.clock.SleepFor(DrawDuration(random_, 1s, 20s));
    if (paused_leader_) co_await ResumeLeader();
  }

 private:
  struct PausedLeader {
    uint64_t term_id = 0;
    TimerGroupId timer_group{};
  };

  Task<> CheckCap() {
    const uint32_t machine_count = DrawChoice(random_, {2, 3});
    const CapRequest request{.cap = {.max_machine_count = machine_count}};
    const auto send_command = [&](Leader& leader) { return leader.SetCap(request); };
    if (!co_await RunCommand(send_command)) co_return;
    context_.world.probes().RecordHit("checker.cap_command");
    if (CountPoweredServers() > machine_count) {
      context_.ReportViolation("cap: a cap of {} machines has succeeded with {} powered servers",
                               machine_count, CountPoweredServers());
    }
  }

  Task<> CheckEmergency() {
    // Until its removal completes, a destroyed server with a silent BMC rightly fails an emergency.
    while (std::ranges::any_of(context_.ListMetadata<NodeRecord>(), [](const NodeRecord& node) {
      return node.is_removed && node.is_removal_pending;
    })) {
      co_await context_.clock.SleepFor(1s);
    }
    context_.is_emergency_possible = true;
    const auto send_command = [](Leader& leader) {
      return leader.StartEmergency(kEmergencyDeadline);
    };
    if (!co_await RunCommand(send_command)) {
      co_return context_.ReportViolation("cap: an emergency has failed although all BMCs work");
    }
    context_.world.probes().RecordHit("checker.emergency_command");
    if (ShouldPauseLeader()) co_await PauseLeader();
    if (co_await WaitUntil([&] { return CountPoweredServers() > 0; },
                           DrawDuration(random_, 1s, kMaxEmergencyDuration))) {
      co_return context_.ReportViolation("cap: a server is powered after a successful emergency");
    }
    if (random_.DrawBernoulli(0.5)) co_await CheckPowerReturn();
  }

  Task<> CheckPowerReturn() {
    spdlog::info("the mains power of the servers returns");
    for (SimulatedServer* server : ListMembers()) {
      server->power().SetMainsPower(false);
      server->power().SetMainsPower(true);
    }
    const auto has_ended = [&] { return context_.ListMetadata<EmergencyRecord>().empty(); };
    if (!co_await WaitUntil(has_ended, kTransitionTimeout)) {
      context_.ReportViolation("cap: an emergency continues after the return of power");
    }
  }

  // Returns true if the command reports success.
  Task<bool> RunCommand(auto send_command) {
    if (ShouldPauseLeader()) {
      const size_t stopped_count = CountStoppedNodes();
      send_command(*co_await context_.cluster.WaitForLeader());
      co_await WaitUntil([&] { return CountStoppedNodes() > stopped_count; }, kTransitionTimeout);
      co_await context_.clock.SleepFor(DrawDuration(random_, 1ms, 10s));
      co_await PauseLeader();
    }
    const auto outcome = co_await send_command(*co_await context_.cluster.WaitForLeader());
    spdlog::info("the command has returned: {}",
                 outcome ? outcome->obstacle : outcome.error().message);
    co_return outcome.has_value() && outcome->obstacle.empty();
  }

  bool ShouldPauseLeader() {
    return !paused_leader_ && context_.scenario.cluster.controller_count > 1 &&
           random_.DrawBernoulli(0.5);
  }

  // Returns when the successor leads.
  Task<> PauseLeader() {
    const uint64_t term_id = (co_await context_.cluster.WaitForLeader())->store().leader().term_id;
    VirtualProcess& process = *context_.cluster.FindLeaderProcess();
    paused_leader_ = {term_id, process.network().GetTimerGroup()};
    spdlog::info("pause the leader");
    process.Pause();
    while ((co_await context_.cluster.WaitForLeader())->store().leader().term_id == term_id) {
      co_await context_.clock.SleepFor(kPollInterval);
    }
  }

  Task<> ResumeLeader() {
    const uint64_t reset_count = context_.cluster.CountBmcResets(paused_leader_->term_id);
    spdlog::info("resume the deposed leader");
    context_.world.scheduler().ResumeGroup(paused_leader_->timer_group);
    co_await context_.clock.SleepFor(kResumeCheckDuration);
    if (context_.cluster.CountBmcResets(paused_leader_->term_id) > reset_count) {
      context_.ReportViolation("P3: a deposed leader has reset a server after its pause");
    }
  }

  Task<bool> WaitUntil(std::function<bool()> condition, Duration timeout) {
    const TimePoint deadline = context_.clock.GetTime() + timeout;
    while (!condition()) {
      if (context_.clock.GetTime() >= deadline) co_return false;
      co_await context_.clock.SleepFor(kPollInterval);
    }
    co_return true;
  }

  std::vector<SimulatedServer*> ListMembers() {
    std::vector<SimulatedServer*> servers;
    for (const NodeRecord& node : context_.ListMetadata<NodeRecord>()) {
      if (!node.is_removed) servers.push_back(&context_.cluster.GetServer(node.id));
    }
    return servers;
  }
  size_t CountStoppedNodes() {
    return std::ranges::count(ListMembers(), false, &SimulatedServer::is_running);
  }
  size_t CountPoweredServers() {
    return std::ranges::count_if(ListMembers(), [](SimulatedServer* server) {
      return server->power().power_state() != BmcPowerState::kOff;
    });
  }

  SimulationContext& context_;
  Random& random_ = context_.random;
  std::optional<PausedLeader> paused_leader_;
};

}  // namespace

Task<> CheckPowerCommand(SimulationContext& context) {
  PowerCommandChecker checker(context);
  co_await checker.CheckCommand();
}

}  // namespace spindown::fault_simulation
