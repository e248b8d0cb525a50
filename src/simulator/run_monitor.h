#pragma once

#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "simulator/event_log_writer.h"
#include "simulator/monitored_load.h"
#include "simulator/power_checks.h"
#include "simulator/simulation.h"

namespace spindown {

// Long enough for every disk to spin up, and too short for any policy to spin one down.
inline constexpr Duration kSetupDuration = 60s;
inline constexpr Duration kSetupTimeout = 6h;

// Advances the virtual time of a simulation, and takes the measurements that do not depend on how
// its nodes are modelled: energy, the timeline, the shed reserve and the scrub.
class RunMonitor {
 public:
  // The arguments must outlive the monitor, and `cluster` must end no process after that.
  RunMonitor(const Scenario& scenario, const SimulationOutputs& outputs, SimulatedCluster& cluster,
             LatencyRecorder& recorder, MonitoredLoad& load)
      : scenario_(scenario),
        workload_(scenario.workload->description()),
        outputs_(outputs),
        cluster_(cluster),
        recorder_(recorder),
        load_(load),
        energy_(cluster) {}

  // Runs the world until `task` completes, and returns its result.
  Result<> RunPhase(std::string_view name, Task<Result<>> task, Duration timeout = Duration::max());

  void RecordRunStart();
  // Completes at the end of the run.
  Task<> SampleCluster(bool should_check_reserve = true);
  EnergyAccount& energy() { return energy_; }

  // Returns the fields of `simulate --json` that describe the run, its energy and its latencies.
  nlohmann::ordered_json BuildReport(uint64_t scrubbed_bytes) const;
  std::vector<TimelineRow> TakeTimeline() { return std::move(timeline_); }

 private:
  Clock& clock() { return cluster_.world().clock(); }
  void SampleScrubAge();
  nlohmann::ordered_json BuildReserveReport() const;

  const Scenario& scenario_;
  const WorkloadDescription& workload_;
  const SimulationOutputs& outputs_;
  SimulatedCluster& cluster_;
  LatencyRecorder& recorder_;
  MonitoredLoad& load_;
  EnergyAccount energy_;
  EventLogWriter event_log_;
  std::optional<TimePoint> start_time_;
  LogUsage initial_logs_;
  std::vector<TimelineRow> timeline_;
  std::map<ReserveStatus, uint64_t> reserve_sample_counts_;
  Duration max_scrub_age_{};
};

// Stores the result of `task` in `outcome`.
Task<> StoreOutcome(Task<Result<>> task, std::optional<Result<>>& outcome);

}  // namespace spindown
