#include "simulator/run_monitor.h"

#include <algorithm>

#include "base/text.h"
#include "controller/api/scrub_status.h"
#include "simulator/scrub_account.h"

namespace spindown {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration kStepDuration = 1s;
// A volume counts as awake for this long after a read, whatever the policy says.
constexpr Duration kAwakeTimeAfterRead = 10s;

Duration ChooseRowInterval(Duration run_duration) {
  if (run_duration <= 2h) return 10s;
  return run_duration < 24h ? 1min : 5min;
}

// The flow model estimates how many reads are slow, but not how long a request takes.
void ClearLatencyFields(Json& values) {
  for (const auto& [name, value] : values.items()) {
    if (name.ends_with("_ms")) value = nullptr;
    if (value.is_object()) ClearLatencyFields(value);
  }
}

}  // namespace

Task<> StoreOutcome(Task<Result<>> task, std::optional<Result<>>& outcome) {
  outcome = co_await task;
}

Result<> RunMonitor::RunPhase(std::string_view name, Task<Result<>> task, Duration timeout) {
  const TimePoint phase_start_time = clock().GetTime();
  std::optional<Result<>> outcome;
  TaskScope scope;
  scope.Spawn(StoreOutcome(std::move(task), outcome));
  while (!cluster_.world().RunUntil([&] { return outcome.has_value(); }, kStepDuration)) {
    const TimePoint now = clock().GetTime();
    if (now - phase_start_time > timeout) {
      return MakeError(ErrorCode::kTimeout, "the {} did not finish in {:.0f} s of virtual time",
                       name, ToSeconds(timeout));
    }
    if (outputs_.event_log != nullptr) event_log_.WriteNewEvents(cluster_, *outputs_.event_log);
    if (!outputs_.report_progress) continue;
    outputs_.report_progress(
        {name, now - start_time_.value_or(now), workload_.duration, load_.issued_count()});
  }
  return *std::move(outcome);
}

void RunMonitor::RecordRunStart() {
  start_time_ = clock().GetTime();
  energy_.RecordRunStart();
  initial_logs_ = SummarizeLogs(cluster_.FindLeader()->observation());
}

Task<> RunMonitor::SampleCluster(bool should_check_reserve) {
  TimelineSampler sampler(cluster_, /*can_degrade=*/!scenario_.flow_step);
  const Duration row_interval = ChooseRowInterval(workload_.duration);
  const Duration sample_interval = std::min<Duration>(row_interval, 1min);
  for (Duration elapsed{}; elapsed < workload_.duration;) {
    elapsed = std::min(elapsed + sample_interval, workload_.duration);
    co_await clock().SleepUntil(*start_time_ + elapsed);
    if (should_check_reserve && recorder_.GetDisturbance(elapsed - 1ns) == Disturbance::kNone) {
      ++reserve_sample_counts_[CheckShedReserve(
          cluster_, load_.ListRecentlyReadVolumes(kAwakeTimeAfterRead))];
    }
    if (elapsed % 10min == 0s) SampleScrubAge();
    if (elapsed % row_interval != 0s && elapsed < workload_.duration) continue;
    timeline_.push_back(sampler.SampleRow(load_.TakeRecentStatistics(), energy_.ReadCauses()));
    timeline_.back().is_fault_window =
        recorder_.GetDisturbance(elapsed - 1ns) == Disturbance::kFault;
    if (scenario_.flow_step) ClearLatencyFields(timeline_.back().values);
    if (outputs_.timeline != nullptr) {
      WriteCsvRow(*outputs_.timeline, timeline_.back(), timeline_.size() == 1);
    }
  }
}

void RunMonitor::SampleScrubAge() {
  const Leader* const leader = cluster_.FindLeader();
  if (leader == nullptr) return;
  const WallTime now = clock().GetWallTime();
  max_scrub_age_ = std::max<Duration>(
      max_scrub_age_, now - GetScrubStatus(leader->view()).oldest_verified_time.value_or(now));
}

Json RunMonitor::BuildReserveReport() const {
  uint64_t sample_count = 0;
  for (const auto& [status, count] : reserve_sample_counts_) sample_count += count;
  Json report = {{"held_fraction", sample_count == 0 ? 1.0 : 0.0}};
  for (const auto& [status, count] : reserve_sample_counts_) {
    report[fmt::format("{}_fraction", FormatEnum(status))] =
        static_cast<double>(count) / static_cast<double>(sample_count);
  }
  return report;
}

Json RunMonitor::BuildReport(uint64_t scrubbed_bytes) const {
  const Config& config = scenario_.config;
  Json report = {{"policy", config.policy.name},
                 {"model", scenario_.flow_step ? "flow" : "requests"},
                 {"node_count", scenario_.node_count},
                 {"disks_per_node", config.node.disk_count},
                 {"disk_profile", config.disk.profile},
                 {"has_slot_power_control", config.disk.has_slot_power_control},
                 {"volume_count", workload_.volumes.size()},
                 {"volumes_per_server", workload_.volumes_per_server},
                 {"seed", scenario_.seed},
                 {"target_percentile", config.policy.target_percentile},
                 {"target_latency_ms", 1000 * ToSeconds(config.policy.target_latency)},
                 {"start_hour", ToSeconds(workload_.calendar_start) / ToSeconds(1h)},
                 {"simulated_hours", ToSeconds(workload_.duration) / ToSeconds(1h)}};
  report.update(energy_.BuildReport());
  Json latencies = ConvertToJson(recorder_.BuildReport());
  if (scenario_.flow_step) ClearLatencyFields(latencies);
  report.update(latencies);
  AccountForScrub(cluster_, workload_.duration, scrubbed_bytes, report);
  report.update({{"max_scrub_age_days", ToSeconds(max_scrub_age_) / ToSeconds(24h)},
                 {"initial_mean_log_fill", initial_logs_.mean_fill_fraction},
                 {"shed_reserve", BuildReserveReport()}});
  return report;
}

}  // namespace spindown
