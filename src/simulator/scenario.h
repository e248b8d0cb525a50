#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/config/config.h"
#include "policy/power_policy.h"
#include "runtime/task.h"
#include "simulator/measurement/latency_recorder.h"
#include "workload/event_file.h"
#include "workload/synthetic_workload.h"

namespace spindown {

class EventExecutor;
class LoadDriver;
class SimulatedCluster;

// Times count from the start of the run.
struct ScenarioEvent {
  Duration time{};
  std::function<void(EventExecutor&)> apply;
  // The windows that overlap [time, disturbance_end) are reported separately.
  Disturbance disturbance = Disturbance::kNone;
  Duration disturbance_end{};
};

// Brings a new cluster into the state from which a scenario starts. It is not measured.
class Preparation {
 public:
  virtual ~Preparation() = default;

  // An upper bound for Prepare.
  virtual Duration GetDuration() const = 0;
  // Returns the policy for the controller, which must act as `policy` once Prepare has completed.
  virtual std::unique_ptr<PowerPolicy> WrapPolicy(std::unique_ptr<PowerPolicy> policy) = 0;
  // Completes at `start_time`, when the run starts.
  virtual Task<Result<>> Prepare(SimulatedCluster& cluster, LoadDriver& driver,
                                 TimePoint start_time) = 0;
};

// What happens to every volume each night; see NightlyBackup.
enum class BackupMode : uint8_t { kNone, kSnapshot, kIncremental };

// Everything that determines the result of one simulation.
struct Scenario {
  Config config;
  uint32_t node_count = 0;
  uint64_t seed = 1;
  std::unique_ptr<Workload> workload;
  std::vector<ScenarioEvent> events;         // In any order.
  std::unique_ptr<Preparation> preparation;  // May be null.
  // Turns the LogPruner off, which makes log recovery after a planned boot exact and can triple the
  // memory. Use it to confirm a result; see journal/simulator-memory.md.
  bool should_keep_logs = false;
  std::vector<std::string> racks;      // The label of each server. Empty without labels.
  std::optional<uint64_t> aging_seed;  // See PlanVolumeSetup.
  // The client of a volume delays a request while this many are in flight.
  uint32_t max_queue_depth = UINT32_MAX;
  BackupMode backup_mode = BackupMode::kNone;
  double import_bytes_per_second = 0;    // See PlanImports.
  uint32_t concurrent_import_count = 0;  // See PlanConcurrentImports.
  std::optional<Duration> flow_step;     // Set to run the flow model instead of the real nodes.
  uint32_t hourly_window_count = 32;     // Of the flow model; see LatencySampler.
};

// The workloads of workload/catalog.h, and those that add caps, faults, snapshots or imports.
std::vector<std::string_view> ListScenarioNames();
// Returns options with the default start, duration, load and volume count of the scenario `name`.
SyntheticOptions GetScenarioDefaults(std::string_view name);
// Fails with kNotFound for an unknown `name`.
Result<Scenario> MakeNamedScenario(std::string_view name, const Config& config,
                                   const SyntheticOptions& options);

// Requires `events` in time order.
void AddWorkloadEvents(Scenario& scenario, std::span<const WorkloadEvent> events);

}  // namespace spindown
