#include "simulator/scenario.h"

#include <algorithm>
#include <array>

#include "base/result_macros.h"
#include "metadata/failure_domain.h"
#include "simulator/event_executor.h"
#include "simulator/morning_surge.h"
#include "workload/catalog.h"

namespace spindown {
namespace {

constexpr Duration kDay = 24h;
constexpr Duration kWednesday = 2 * kDay;
constexpr double kShedPercent = 30;
constexpr uint32_t kMaxRackSize = 30;
constexpr uint32_t kMinRackCount = 3;
constexpr uint32_t kProviderVolumesPerServer = 50;
constexpr double kProviderLoadFactor = 1.5;
constexpr double kImportBytesPerSecondPerServer = 2e6;

// The disturbance lasts until another server can have shut down, booted and spun up.
void AddFault(Scenario& scenario, Duration time, std::function<void(EventExecutor&)> apply) {
  const Duration end_time = time + scenario.config.node.boot_time + 30s;
  const auto inject = [apply = std::move(apply)](EventExecutor& executor) {
    apply(executor);
    executor.RecordFault();
  };
  scenario.events.push_back({time, inject, Disturbance::kFault, end_time});
}

void AddShed(Scenario& scenario, double percent, Duration time, Duration end_time) {
  const auto shed_power = [percent](EventExecutor& executor) { executor.ShedPower(percent); };
  scenario.events.push_back({time, shed_power, Disturbance::kCap, end_time});
}

void AddTemporaryShed(Scenario& scenario, Duration time, Duration duration) {
  AddShed(scenario, kShedPercent, time, time + duration);
  scenario.events.push_back({time + duration, &EventExecutor::RestorePower});
}

// Returns the time from the start of the run to the next `time_of_day`.
Duration GetTimeUntil(const SyntheticOptions& options, Duration time_of_day) {
  return (time_of_day + kDay - (options.calendar_start % kDay)) % kDay;
}

void BuildSolarDay(Scenario& scenario, const SyntheticOptions& options) {
  for (const Duration time : {10h + 30min, 12h + 0min, 12h + 20min, 15h + 0min, 19h + 30min}) {
    AddTemporaryShed(scenario, GetTimeUntil(options, time), 15min);
  }
  AddFault(scenario, GetTimeUntil(options, 12h) + 2s, &EventExecutor::KillServingNode);
}

void BuildLongCap(Scenario& scenario, const SyntheticOptions& options) {
  AddTemporaryShed(scenario, GetTimeUntil(options, 9h), 8h);
  AddFault(scenario, GetTimeUntil(options, 13h), &EventExecutor::DestroyLastHomeServer);
}

void AddMainsFailure(Scenario& scenario, const SyntheticOptions& options, Duration warning_time) {
  const Duration failure_time = GetTimeUntil(options, 5h);
  const Duration restore_time = failure_time + 10min;
  const Duration removal_time = restore_time + 5min;
  if (removal_time >= options.duration) return;
  if (warning_time > 0s) {
    AddFault(scenario, failure_time,
             [warning_time](EventExecutor& executor) { executor.StartEmergency(warning_time); });
  }
  AddFault(scenario, failure_time + warning_time, &EventExecutor::CutMainsPower);
  AddFault(scenario, restore_time, &EventExecutor::RestoreMainsPower);
  AddFault(scenario, removal_time, &EventExecutor::RemoveDestroyedServers);
}

void BuildPowerCut(Scenario& scenario, const SyntheticOptions& options) {
  AddMainsFailure(scenario, options, 120s);
}

void BuildUnwarnedPowerCut(Scenario& scenario, const SyntheticOptions& options) {
  AddMainsFailure(scenario, options, 0s);
}

void BuildRackLoss(Scenario& scenario, const SyntheticOptions& options) {
  const uint32_t node_count = options.node_count;
  const auto rack_count =
      std::max<uint32_t>(kMinRackCount, DivideRoundingUp(node_count, kMaxRackSize));
  scenario.racks = MakeEqualRackLabels(node_count, std::min(node_count, rack_count)).value();

  const Duration partition_time = GetTimeUntil(options, 10h);
  const Duration reconnection_time = partition_time + 20min;
  scenario.events.push_back(
      {partition_time, &EventExecutor::DisconnectRack, Disturbance::kFault, reconnection_time});
  AddFault(scenario, reconnection_time, &EventExecutor::ReconnectRack);

  // The shed completes before the rack is destroyed.
  const Duration shed_time = GetTimeUntil(options, 13h + 55min);
  AddTemporaryShed(scenario, shed_time, 20min);
  AddFault(scenario, shed_time + 5min, &EventExecutor::DestroyRack);
  AddFault(scenario, shed_time + 20min, &EventExecutor::RemoveDestroyedServers);
}

void BuildProvider(Scenario& scenario, const SyntheticOptions& /*options*/) {
  scenario.backup_mode = BackupMode::kSnapshot;
}

void BuildBulkDay(Scenario& scenario, const SyntheticOptions& options) {
  BuildProvider(scenario, options);
  scenario.import_bytes_per_second = kImportBytesPerSecondPerServer * options.node_count;
}

struct ScenarioDefinition {
  std::string_view name;
  Duration calendar_start;
  Duration duration;
  // Modifies a scenario that has the requests of `workload_name`.
  void (*build)(Scenario&, const SyntheticOptions&);
  bool is_provider = false;  // It has a provider's volume count and load.
  std::string_view workload_name = "office-week";
};

constexpr auto kDefinitions = std::to_array<ScenarioDefinition>({
    {"morning-surge", kWednesday + 8h, 30min, BuildMorningSurge},
    {"solar-day", kWednesday, kDay, BuildSolarDay},
    {"long-cap", kWednesday, kDay, BuildLongCap},
    {"power-cut", kWednesday + 20h, 10h, BuildPowerCut},
    {"power-cut-unwarned", kWednesday + 20h, 10h, BuildUnwarnedPowerCut},
    {"rack-loss", kWednesday, kDay, BuildRackLoss},
    {"provider-week", kWednesday, 7 * kDay, BuildProvider, true},
    {"provider-hard-day", kWednesday, kDay, BuildProvider, true, "busy-tenants"},
    {"bulk-day", kWednesday, kDay, BuildBulkDay, true},
});

const ScenarioDefinition* FindDefinition(std::string_view name) {
  const auto* definition = std::ranges::find(kDefinitions, name, &ScenarioDefinition::name);
  return definition == kDefinitions.end() ? nullptr : definition;
}

}  // namespace

std::vector<std::string_view> ListScenarioNames() {
  std::vector<std::string_view> names = ListWorkloadNames();
  for (const ScenarioDefinition& definition : kDefinitions) names.push_back(definition.name);
  return names;
}

SyntheticOptions GetScenarioDefaults(std::string_view name) {
  const ScenarioDefinition* definition = FindDefinition(name);
  if (definition == nullptr) return {};
  return {.calendar_start = definition->calendar_start,
          .duration = definition->duration,
          .load_factor = definition->is_provider ? kProviderLoadFactor : 1,
          .volumes_per_server = definition->is_provider ? kProviderVolumesPerServer : 0};
}

Result<Scenario> MakeNamedScenario(std::string_view name, const Config& config,
                                   const SyntheticOptions& options) {
  const ScenarioDefinition* definition = FindDefinition(name);
  Scenario scenario{.config = config, .node_count = options.node_count, .seed = options.seed};
  SPINDOWN_ASSIGN_OR_RETURN(
      scenario.workload, MakeNamedWorkload(definition ? definition->workload_name : name, options));
  scenario.max_queue_depth = scenario.workload->description().GetMaxQueueDepth();
  if (definition != nullptr) definition->build(scenario, options);
  return scenario;
}

void AddWorkloadEvents(Scenario& scenario, std::span<const WorkloadEvent> events) {
  using enum WorkloadEventKind;
  for (auto event = events.begin(); event != events.end(); ++event) {
    using Action = void (EventExecutor::*)(uint64_t);
    const auto bind_argument = [&](Action action) {
      return [action, index = event->target_index](EventExecutor& executor) {
        (executor.*action)(index);
      };
    };
    const auto add_fault = [&](Action action) {
      AddFault(scenario, event->time, bind_argument(action));
    };
    // The latency target holds during an operator's command.
    const auto add_operation = [&](Action action) {
      scenario.events.push_back({event->time, bind_argument(action)});
    };
    switch (event->kind) {
      case kPowerCapPercent: {
        const auto clear =
            std::ranges::find(event, events.end(), kPowerCapClear, &WorkloadEvent::kind);
        AddShed(scenario, event->shed_percent, event->time,
                clear == events.end() ? Duration::max() : clear->time);
        break;
      }
      case kPowerCapClear:
        scenario.events.push_back({event->time, &EventExecutor::RestorePower});
        break;
      case kKillNode:
        add_fault(&EventExecutor::KillNode);
        break;
      case kPowerCut:
        add_fault(&EventExecutor::CutNodePower);
        break;
      case kRestartNode:
        add_fault(&EventExecutor::RestartNode);
        break;
      case kFailDisk:
        add_fault(&EventExecutor::FailDisk);
        break;
      case kSlowDisk:
        add_fault(&EventExecutor::DelayDisk);
        break;
      case kSlowNode:
        add_fault(&EventExecutor::DelayNode);
        break;
      case kDestroyNode:
        add_fault(&EventExecutor::DestroyAndRemoveNode);
        break;
      case kDestroyRack:
        add_fault(&EventExecutor::DestroyAndRemoveRack);
        break;
      case kLoseRack:
        add_fault(&EventExecutor::LoseRack);
        break;
      case kAddRack:
        add_operation(&EventExecutor::AddRack);
        break;
      case kDrainNode:
        add_operation(&EventExecutor::DrainNode);
        break;
    }
  }
}

}  // namespace spindown
