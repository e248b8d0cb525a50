#include "simulator/flow/flow_simulation.h"

#include <algorithm>
#include <optional>

#include "base/result_macros.h"
#include "simulator/final_reclaim.h"
#include "simulator/flow/flow_load.h"
#include "simulator/flow/flow_node.h"
#include "simulator/gates.h"
#include "simulator/initial_volumes.h"
#include "simulator/nightly_backup.h"
#include "simulator/run_monitor.h"

namespace spindown::flow {
namespace {

constexpr Duration kMinDefaultStep = 5s;
constexpr size_t kMinVolumesPerThread = 1000;
constexpr size_t kMaxThreadCount = 16;

// The nodes report after each step, so nothing in the control plane needs to be faster. No process
// fails, so the timeouts have no other effect.
Config SlowControlPlane(Config config, Duration step) {
  config.time_scale = 1;
  config.node.heartbeat_interval = step + 1s;
  config.controller.failure_timeout = 10 * step;
  config.controller.election_timeout = 10 * step;
  return config;
}

class FlowSimulation {
 public:
  FlowSimulation(Scenario scenario, std::unique_ptr<RequestCounter> counter,
                 const SimulationOutputs& outputs)
      : scenario_(std::move(scenario)),
        workload_(scenario_.workload->description()),
        world_(scenario_.seed, kVirtualCalendarOrigin + workload_.calendar_start - kSetupDuration),
        recorder_(workload_.volumes.size(), {scenario_.config.policy.target_percentile,
                                             scenario_.config.policy.target_latency}),
        flows_(scenario_.config, scenario_.node_count, world_.clock(), world_.random()(),
               std::min(workload_.volumes.size() / kMinVolumesPerThread, kMaxThreadCount)),
        cluster_(world_, {.config = SlowControlPlane(scenario_.config, *scenario_.flow_step),
                          .node_count = scenario_.node_count,
                          .storage = {.holds_tags = true, .max_latency = 0s},
                          .racks = scenario_.racks,
                          .make_node = std::bind_front(MakeFlowNode, std::ref(flows_))}),
        load_(scenario_, std::move(counter), flows_, world_.clock(), recorder_),
        monitor_(scenario_, outputs, cluster_, recorder_, load_) {
    flows_.SetMetadata(cluster_.metadata());
    recorder_.DescribeVolumes(workload_.volumes);
  }

  Result<SimulationResult> Run() {
    steps_.Spawn(load_.RunIdleSteps());
    SPINDOWN_RETURN_IF_ERROR(monitor_.RunPhase("setup", SetUpCluster(), kSetupTimeout));
    SPINDOWN_RETURN_IF_ERROR(monitor_.RunPhase("run", RunWorkload()));
    SPINDOWN_RETURN_IF_ERROR(monitor_.RunPhase("final reclaim", FinishRun()));
    return SimulationResult{.report = BuildReport(), .timeline = monitor_.TakeTimeline()};
  }

 private:
  // The plans then lag behind the reads, which would count against the shed reserve.
  bool HasLongStep() const { return *scenario_.flow_step > kMinDefaultStep; }

  Task<Result<>> SetUpCluster() {
    const Result<> created =
        co_await CreateInitialVolumes(cluster_, workload_.volumes, scenario_.aging_seed);
    if (!created) co_return created;
    load_.FindVolumes((co_await cluster_.WaitForLeader())->observation());
    if (scenario_.backup_mode == BackupMode::kSnapshot) {
      backup_.emplace(cluster_, workload_.volumes, checker_, BackupMode::kSnapshot);
      co_await backup_->PrepareFirstBackup();
    }
    co_await world_.clock().SleepUntil(TimePoint(kSetupDuration));
    co_return {};
  }

  Task<Result<>> RunWorkload() {
    steps_.CancelAll();
    // The policy estimates rates between its plans, so a long step needs exactly one of them.
    if (HasLongStep()) {
      cluster_.mutable_config().controller.min_plan_interval = *scenario_.flow_step;
      flows_.DeferMinorChanges(*scenario_.flow_step);
    }
    monitor_.RecordRunStart();
    if (backup_) backup_task_.Spawn(backup_->RunBackups(workload_.duration));
    std::optional<Result<>> outcome;
    steps_.Spawn(StoreOutcome(load_.RunWorkloadSteps(), outcome));
    co_await monitor_.SampleCluster(/*should_check_reserve=*/!HasLongStep());
    co_await steps_.Join();
    monitor_.energy().RecordRunEnd();
    steps_.Spawn(load_.RunIdleSteps());
    co_return *outcome;
  }

  Task<Result<>> FinishRun() {
    co_await backup_task_.Join();
    unreclaimed_bytes_ = co_await ReclaimEverything(cluster_);
    monitor_.energy().RecordReclaimEnd();
    co_return {};
  }

  nlohmann::ordered_json BuildReport() {
    nlohmann::ordered_json report = monitor_.BuildReport(flows_.SumScrubbedSizes());
    for (const char* field : {"failed_read_count", "refused_write_count"}) report.erase(field);
    if (HasLongStep()) report.erase("shed_reserve");
    report.update({{"flow_step_seconds", ToSeconds(*scenario_.flow_step)},
                   {"unreclaimed_bytes", unreclaimed_bytes_},
                   {"sheds", nlohmann::ordered_json::array()}});
    report.update(load_.sampler().BuildReport());
    if (backup_) report.update(backup_->BuildReport());
    report["failed_gates"] = ListFailedGates(report, scenario_.config);
    return report;
  }

  Scenario scenario_;
  const WorkloadDescription& workload_;
  VirtualWorld world_;
  LatencyRecorder recorder_;
  FlowCluster flows_;
  SimulatedCluster cluster_;
  FlowLoad load_;
  RunMonitor monitor_;
  ReadChecker checker_{0};  // Snapshots alone read nothing.
  std::optional<NightlyBackup> backup_;
  uint64_t unreclaimed_bytes_ = 0;
  TaskScope backup_task_;
  TaskScope steps_;
};

}  // namespace

Duration ChooseDefaultStep(size_t volume_count) {
  if (volume_count <= 2500) return kMinDefaultStep;
  return volume_count <= 10000 ? 30s : 60s;
}

Result<SimulationResult> RunFlowSimulation(Scenario scenario, const SimulationOutputs& outputs) {
  if (1min % *scenario.flow_step != 0s) {
    return MakeError(ErrorCode::kInvalidArgument, "a flow step of {:g} s does not divide a minute",
                     ToSeconds(*scenario.flow_step));
  }
  std::unique_ptr<RequestCounter> counter = scenario.workload->MakeCounter();
  for (const auto [is_used, part] :
       {std::pair(scenario.preparation != nullptr, "prefilled logs"),
        std::pair(counter == nullptr, "traces"),
        std::pair(!scenario.events.empty(), "caps or faults"),
        std::pair(scenario.import_bytes_per_second > 0 || scenario.concurrent_import_count > 0,
                  "imports"),
        std::pair(scenario.backup_mode == BackupMode::kIncremental, "incremental backups")}) {
    if (is_used) {
      return MakeError(ErrorCode::kInvalidArgument,
                       "the flow model has no {}; use --model requests", part);
    }
  }
  return FlowSimulation(std::move(scenario), std::move(counter), outputs).Run();
}

}  // namespace spindown::flow
