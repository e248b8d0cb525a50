#include "fault_simulation/fault_simulation.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>

#include "fault_simulation/availability_checker.h"
#include "fault_simulation/cap_checker.h"
#include "fault_simulation/client_workload.h"
#include "fault_simulation/convergence.h"
#include "fault_simulation/fault_injector.h"
#include "fault_simulation/full_cluster_simulation.h"
#include "fault_simulation/log_loss_simulation.h"
#include "fault_simulation/metadata_checker.h"
#include "fault_simulation/metadata_faults.h"
#include "fault_simulation/operator_commands.h"
#include "fault_simulation/outlier_checker.h"
#include "fault_simulation/overload_simulation.h"
#include "fault_simulation/power_command_checker.h"
#include "fault_simulation/power_off_checker.h"
#include "fault_simulation/rack_checker.h"
#include "fault_simulation/repair_simulation.h"
#include "fault_simulation/reservation_checker.h"
#include "fault_simulation/revert_workload.h"
#include "fault_simulation/snapshot_workload.h"
#include "fault_simulation/status_checker.h"

namespace spindown::fault_simulation {
namespace {

constexpr Duration kPhaseTimeout = 30min;
constexpr double kMetadataFaultProbability = 0.25;
constexpr double kOverlappingLossProbability = 0.5;    // Given metadata faults.
constexpr double kAvailabilityCheckProbability = 0.5;  // Without them.
constexpr int kDurabilityCheckCount = 20;              // In the fault phase.
constexpr int kPowerCommandCount = 3;
constexpr double kOverloadProbability = 0.02;
constexpr double kFailedTargetProbability = 0.03;
constexpr double kFullClusterProbability = 0.1;  // Given thin volumes.
// Exceeds the interval between the reports of a node.
constexpr Duration kConvergenceCheckInterval = 6s;

class TraceSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  const Clock* clock = nullptr;

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    const Duration time = clock == nullptr ? 0s : clock->GetTime().time_since_epoch();
    fmt::print(stderr, "{:11.6f} {}\n", ToSeconds(time), message.payload);
  }
  void flush_() override {}
};

class FaultSimulation {
 public:
  explicit FaultSimulation(uint64_t seed) : seed_(seed), context_(seed) {}

  const Clock& clock() const { return context_.clock; }
  bool has_snapshots() const { return context_.scenario.has_snapshots; }
  bool has_thin_volumes() const {
    return context_.scenario.cluster.config.policy.overcommit_ratio > 1;
  }

  SeedResult Run() {
    spdlog::info("{}", DescribeScenario(context_.scenario));
    RunPhase("the creation of the volumes", CreateVolumes());
    RunPhase("the fault phase", InjectFaults());
    TaskScope operator_tasks;
    operator_tasks.Spawn(DeclareAwaitedMembersLost(context_));
    RunPhase("the operator's commands", EndIncident());
    RunPhase("a write and a read of each volume", workload_.VerifyVolumes(/*should_write=*/true));
    RunPhase("a read of each snapshot", VerifySnapshots());
    RunPhase("the detection of a destroyed machine", WaitUntilDestructionIsDetected(context_));
    RunPhase("reclaim and repair", WaitForConvergence());
    RunPhase("a read of each volume after a power cut", VerifyAfterPowerCut());
    if (has_metadata_faults_) {
      RunPhase("a restore of the metadata", metadata_faults_.InjectFaultAndRestore());
    } else if (context_.random.DrawBernoulli(kAvailabilityCheckProbability)) {
      RunPhase("the check of availability", availability_checker_.CheckVolumesDuringFault());
    }
    if (context_.scenario.cluster.bmc_state_lag) {
      for (int count = 0; count < kPowerCommandCount; ++count) {
        RunPhase("the check of a power command", CheckPowerCommand(context_));
      }
      RunPhase("a read of each volume after the power commands",
               workload_.VerifyVolumes(/*should_write=*/false));
    }
    RunPhase("the last read of each snapshot", VerifySnapshots());

    SeedResult result{seed_, context_.violation, workload_.history().size(),
                      context_.GetElapsedTime()};
    for (const std::string& violation : CheckHistory(snapshots_.BuildHistory(), 1)) {
      result.violation = "P2: " + violation;
    }
    for (const auto& [name, count] : context_.world.probes().hit_counts()) {
      result.hit_probes.emplace_back(name);
    }
    return result;
  }

 private:
  // Does nothing after a violation.
  void RunPhase(std::string_view name, Task<> task) {
    if (!context_.violation.empty()) return;
    spdlog::info("start of {}", name);
    TaskScope phase;
    phase.Spawn(std::move(task));
    const auto handle_event = [&] {
      metadata_checker_.CheckChanges();
      rack_checker_.CheckChanges();
      reservation_checker_.CheckChanges();
      power_off_checker_.ObservePlan();
      status_checker_.CheckCopyCounts();
      outlier_checker_.CheckSlowUnits();
      if (is_tracing_) TraceProbes();
      return phase.empty() || !context_.violation.empty();
    };
    if (context_.world.RunUntil(handle_event, kPhaseTimeout)) return;
    context_.ReportViolation("convergence: timeout in {}: {}", name,
                             FindConvergenceObstacle(context_));
  }

  void TraceProbes() {
    const auto& hit_counts = context_.world.probes().hit_counts();
    const auto get_count = [](const auto& entry) { return entry.second; };
    if (std::ranges::equal(hit_counts, traced_hit_counts_, {}, get_count, get_count)) return;
    for (const auto& [name, count] : hit_counts) {
      if (std::exchange(traced_hit_counts_[name], count) != count) spdlog::debug("probe {}", name);
    }
  }

  Task<> CreateVolumes() {
    const Result<> created = co_await context_.cluster.CreateVolumes(context_.scenario.volumes);
    if (!created) context_.ReportViolation("cannot create a volume: {}", created.error().message);
    if (HasServerWithSeveralPartners()) context_.world.probes().RecordHit("scenario.partners");
  }

  bool HasServerWithSeveralPartners() {
    std::map<NodeId, std::set<NodeId>> partners;
    for (const VolumeRecord& volume : context_.ListMetadata<VolumeRecord>()) {
      for (const RunPlacement& run : volume.runs) {
        partners[run.disks[0].node].insert(run.disks[1].node);
      }
    }
    return std::ranges::any_of(partners, [](const auto& entry) { return entry.second.size() > 1; });
  }

  Task<> InjectFaults() {
    workload_.StartClients();
    faults_.Start();
    TaskScope command_sender;
    command_sender.Spawn(SendOperatorCommands(context_, commands_));
    if (context_.scenario.has_snapshots) {
      command_sender.Spawn(snapshots_.RunLoop());
      command_sender.Spawn(reverts_.RunLoop());
    }
    if (has_metadata_faults_) command_sender.Spawn(metadata_faults_.RunTenantsAndBackups());
    for (int count = 0; count < kDurabilityCheckCount; ++count) {
      co_await context_.clock.SleepFor(context_.scenario.fault_phase_duration /
                                       kDurabilityCheckCount);
      durability_.CheckTwoCopies();
    }
    command_sender.CancelAll();
    if (has_metadata_faults_ && context_.random.DrawBernoulli(kOverlappingLossProbability)) {
      co_await metadata_faults_.LoseStoreDuringFaults(faults_, commands_);
    }
    co_await faults_.Stop();
    co_await context_.clock.SleepFor(DrawDuration(context_.random, 10ms, 20s));
    workload_.StopClients();
  }

  Task<> EndIncident() {
    for (size_t count = context_.ListDestroyedNodes().size(); count > 0; --count) {
      context_.cluster.AddServer();
    }
    co_await RestoreCluster(context_);
    if (context_.random.DrawBernoulli(0.5)) co_await RemoveDestroyedMachine(context_);
    // A command of the fault phase can take effect after the first restore.
    co_await commands_.Join();
    co_await RestoreCluster(context_);
  }

  Task<> VerifySnapshots() {
    co_await snapshots_.VerifySnapshots();
    co_await reverts_.VerifyVolumes();
  }

  Task<> WaitForConvergence() {
    co_await RemoveDestroyedMachine(context_);
    do {
      (co_await context_.cluster.WaitForLeader())->SetReclaimAll(true);
      co_await DiscardUnlistedLogRecords(context_);
      co_await context_.clock.SleepFor(kConvergenceCheckInterval);
    } while (!FindConvergenceObstacle(context_).empty());
    durability_.CheckFullyReclaimed();
  }

  // The power cut empties every cache and redirect map.
  Task<> VerifyAfterPowerCut() {
    context_.cluster.SetMainsPower(false);
    context_.cluster.SetMainsPower(true);
    co_await workload_.VerifyVolumes(/*should_write=*/false);
  }

  uint64_t seed_;
  bool is_tracing_ = spdlog::should_log(spdlog::level::debug);
  std::map<std::string_view, uint64_t> traced_hit_counts_;
  SimulationContext context_;
  DurabilityChecker durability_{context_};
  MetadataChecker metadata_checker_{context_};
  PowerOffChecker power_off_checker_{context_, durability_};
  StatusChecker status_checker_{context_, durability_};
  OutlierChecker outlier_checker_{context_};
  RackChecker rack_checker_{context_};
  ReservationChecker reservation_checker_{context_};
  CapChecker cap_checker_{context_};
  ClientWorkload workload_{context_, durability_};
  AvailabilityChecker availability_checker_{context_, workload_};
  FaultInjector faults_{context_, workload_};
  bool has_metadata_faults_ = context_.random.DrawBernoulli(kMetadataFaultProbability);
  MetadataFaultInjector metadata_faults_{context_, workload_};
  SnapshotWorkload snapshots_{context_, workload_};
  RevertWorkload reverts_{context_, workload_};
  TaskScope commands_;
};

// Runs on a second cluster with the scenario of `result.seed`, and adds its outcome to `result`.
void RunOnSecondCluster(std::string_view name, Task<> (*simulate)(SimulationContext&),
                        TraceSink& sink, SeedResult& result) {
  SimulationContext context(result.seed);
  const absl::Cleanup clock_restorer =
      [&sink, previous = std::exchange(sink.clock, &context.clock)] { sink.clock = previous; };
  spdlog::info("start of {}", name);
  ReservationChecker reservation_checker(context);
  TaskScope scope;
  scope.Spawn(simulate(context));
  const auto has_ended = [&] {
    reservation_checker.CheckChanges();
    return scope.empty() || !context.violation.empty();
  };
  if (!context.world.RunUntil(has_ended, 4 * kPhaseTimeout)) {
    context.ReportViolation("convergence: timeout in {}: {}", name,
                            FindConvergenceObstacle(context));
  }
  result.violation = context.violation;
  for (const auto& [probe, count] : context.world.probes().hit_counts()) {
    if (std::ranges::count(result.hit_probes, probe) == 0) result.hit_probes.emplace_back(probe);
  }
}

}  // namespace

SeedResult SimulateSeed(uint64_t seed, bool should_trace) {
  const absl::Cleanup logger_restorer = [previous = spdlog::default_logger()] {
    spdlog::set_default_logger(previous);
  };
  const auto sink = std::make_shared<TraceSink>();
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("trace", sink));
  spdlog::default_logger()->set_level(should_trace ? spdlog::level::debug : spdlog::level::off);
  FaultSimulation simulation(seed);
  sink->clock = &simulation.clock();
  SeedResult result = simulation.Run();
  if (simulation.has_snapshots() && result.violation.empty()) {
    RunOnSecondCluster("the loss of a log pair", SimulateLogLoss, *sink, result);
  }
  if (simulation.has_thin_volumes() && result.violation.empty() &&
      Random(seed + 45).DrawBernoulli(kFullClusterProbability)) {
    RunOnSecondCluster("the filling of a cluster", SimulateFullCluster, *sink, result);
  }
  if (Random random(~seed);
      result.violation.empty() && random.DrawBernoulli(kOverloadProbability)) {
    OverloadSimulation overload(random());
    sink->clock = &overload.world().clock();
    result.violation = overload.Run();
    result.hit_probes.emplace_back("fault.overload");
  }
  if (Random random(~seed + 1);
      result.violation.empty() && random.DrawBernoulli(kFailedTargetProbability)) {
    RepairSimulation repair(random());
    sink->clock = &repair.world().clock();
    result.violation = repair.Run();
    result.hit_probes.emplace_back("fault.repair_target_failed");
  }
  return result;
}

}  // namespace spindown::fault_simulation
