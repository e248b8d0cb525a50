#include "cli/simulate_command.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <fstream>
#include <future>

#include "base/allocator/allocator.h"
#include "base/files.h"
#include "base/result_macros.h"
#include "cli/config_options.h"
#include "cli/workload_options.h"
#include "extent_store/extent_store.h"
#include "metadata/failure_domain.h"
#include "simulator/flow/flow_simulation.h"
#include "simulator/report_format.h"
#include "simulator/simulation.h"

namespace spindown {
namespace {

struct SimulateOptions {
  WorkloadOptions workload;
  ConfigOptions config;
  std::string model = "requests";
  std::optional<uint32_t> flow_step_seconds;
  std::optional<uint32_t> hourly_window_count;
  uint32_t node_count = 24;
  std::optional<uint32_t> rack_count;
  std::optional<uint32_t> volumes_per_server;
  std::optional<uint32_t> max_queue_depth;
  uint32_t import_count = 0;
  std::string backup_mode;  // Empty for that of the workload.
  std::string events_path;
  std::vector<std::string> compared_policies;
  bool should_print_json = false;
  bool should_keep_logs = false;
  bool is_verbose = false;
  std::string html_path;
  std::string timeline_path;
  std::string event_log_path;
};

// An output that is opened before the simulation, so that a bad path fails at once. The previous
// contents stay until the first write or Flush.
class OptionalOutputFile : private std::filebuf {
 public:
  // An empty `path` selects no file.
  Result<> Open(const std::string& path) {
    path_ = path;
    if (path_.empty() || open(path_, std::ios::app) != nullptr) return {};
    return MakeFileError("write", path_);
  }
  // Null without a file.
  std::ostream* GetStream() { return path_.empty() ? nullptr : &stream_; }
  Result<> Flush() {
    if (path_.empty()) return {};
    TruncateOnce();
    if (!stream_.flush()) return MakeFileError("write", path_);
    return {};
  }

 protected:
  std::streamsize xsputn(const char* data, std::streamsize size) override {
    TruncateOnce();
    return std::filebuf::xsputn(data, size);
  }

 private:
  void TruncateOnce() {
    if (std::exchange(is_truncated_, true)) return;
    // EINVAL means a pipe or a device.
    if (truncate(path_.c_str(), 0) != 0 && errno != EINVAL) stream_.setstate(std::ios::badbit);
  }

  std::string path_;
  bool is_truncated_ = false;
  std::ostream stream_{this};
};

// Prints a line to standard error every few seconds of real time.
class ProgressPrinter {
 public:
  explicit ProgressPrinter(std::string policy) : policy_(std::move(policy)) {}

  void operator()(const SimulationProgress& progress) {
    const auto now = std::chrono::steady_clock::now();
    if (now - last_print_time_ < interval_) return;
    const double request_rate = static_cast<double>(progress.request_count - last_request_count_) /
                                std::max(ToSeconds(now - last_print_time_), 1e-9);
    fmt::print(stderr, "{}: {}, {:.2f} of {:.2f} hours, {} requests, {:.0f} requests/s\n", policy_,
               progress.phase, ToSeconds(progress.elapsed) / ToSeconds(1h),
               ToSeconds(progress.duration) / ToSeconds(1h), progress.request_count, request_rate);
    last_print_time_ = now;
    last_request_count_ = progress.request_count;
    interval_ = std::min<Duration>(interval_ + 2s, 20s);
  }

 private:
  std::string policy_;
  std::chrono::steady_clock::time_point last_print_time_ = std::chrono::steady_clock::now();
  uint64_t last_request_count_ = 0;
  Duration interval_{};
};

// The first policy is `main_policy`.
std::vector<std::string> ListPolicies(const SimulateOptions& options, std::string main_policy) {
  const std::vector<std::string>& compared = options.compared_policies;
  const auto is_named = [&](std::string_view name) {
    return std::ranges::count(compared, name) > 0;
  };
  const bool needs_baseline = compared.empty() && !options.html_path.empty();
  std::vector<std::string> policies = {std::move(main_policy)};
  for (const std::string_view name : kPolicyNames) {
    const bool is_compared =
        is_named(name) || is_named("all") || (needs_baseline && name == "always-on");
    if (is_compared && name != policies.front()) policies.emplace_back(name);
  }
  return policies;
}

std::string DescribeRequests(const WorkloadOptions& workload) {
  if (workload.trace_paths.empty()) {
    const std::string load = workload.load_factor == 1
                                 ? ""
                                 : fmt::format(" at {:g} times its load", workload.load_factor);
    return fmt::format("Synthetic workload {}{}", workload.workload_name, load);
  }
  std::vector<std::string> names;
  names.reserve(workload.trace_paths.size());
  for (const std::filesystem::path path : workload.trace_paths) names.push_back(path.filename());
  return fmt::format("Trace {}", fmt::join(names, ", "));
}

std::string DescribeWorkload(const WorkloadOptions& workload) {
  return fmt::format("{}{}{}", DescribeRequests(workload),
                     workload.ignores_classes ? ", unlabelled" : "",
                     workload.is_aged ? ", aged" : "");
}

Result<Scenario> BuildScenario(const SimulateOptions& options, const Config& config) {
  const WorkloadOptions& workload = options.workload;
  Scenario scenario{.config = config, .node_count = options.node_count, .seed = workload.seed};
  if (workload.trace_paths.empty()) {
    SyntheticOptions synthetic =
        workload.BuildSyntheticOptions(GetScenarioDefaults(workload.workload_name));
    synthetic.node_count = options.node_count;
    synthetic.volumes_per_server =
        options.volumes_per_server.value_or(synthetic.volumes_per_server);
    synthetic.disks_per_node = config.node.disk_count;
    synthetic.home_capacity = GetHomeCapacity(config.disk);
    SPINDOWN_ASSIGN_OR_RETURN(scenario,
                              MakeNamedScenario(workload.workload_name, config, synthetic));
  } else if (options.volumes_per_server) {
    return MakeError(ErrorCode::kInvalidArgument, "--volumes-per-server excludes --trace");
  } else {
    SPINDOWN_ASSIGN_OR_RETURN(scenario.workload, OpenTraceWorkload(workload.BuildTraceOptions()));
  }
  scenario.workload = workload.ApplyClassOption(std::move(scenario.workload));
  scenario.aging_seed = workload.GetAgingSeed();
  scenario.max_queue_depth = options.max_queue_depth.value_or(scenario.max_queue_depth);
  scenario.concurrent_import_count = options.import_count;
  scenario.should_keep_logs = options.should_keep_logs;
  if (options.backup_mode == "none") scenario.backup_mode = BackupMode::kNone;
  if (options.backup_mode == "snapshot") scenario.backup_mode = BackupMode::kSnapshot;
  if (options.backup_mode == "incremental") scenario.backup_mode = BackupMode::kIncremental;
  if (options.model == "flow") {
    if (scenario.config.node.has_flash_log) {
      return MakeError(ErrorCode::kInvalidArgument, "node.flash_log requires --model requests");
    }
    scenario.flow_step =
        options.flow_step_seconds
            ? *options.flow_step_seconds * 1s
            : flow::ChooseDefaultStep(scenario.workload->description().volumes.size());
    scenario.hourly_window_count =
        options.hourly_window_count.value_or(scenario.hourly_window_count);
  } else if (options.flow_step_seconds || options.hourly_window_count) {
    return MakeError(ErrorCode::kInvalidArgument, "{} requires --model flow",
                     options.flow_step_seconds ? "--flow-step" : "--latency-windows");
  }
  if (options.rack_count) {
    SPINDOWN_ASSIGN_OR_RETURN(scenario.racks,
                              MakeEqualRackLabels(options.node_count, *options.rack_count));
  }
  if (!options.events_path.empty()) {
    SPINDOWN_ASSIGN_OR_RETURN(
        const std::vector<WorkloadEvent> events,
        ReadEventFile(options.events_path, scenario.workload->description().origin_timestamp_us));
    AddWorkloadEvents(scenario, events);
  }
  return scenario;
}

Result<SimulationResult> SimulatePolicy(const SimulateOptions& options, const Config& config,
                                        SimulationOutputs outputs) {
  SPINDOWN_ASSIGN_OR_RETURN(Scenario scenario, BuildScenario(options, config));
  outputs.report_progress = ProgressPrinter(config.policy.name);
  return RunSimulation(std::move(scenario), outputs);
}

// Runs each policy on its own thread. Only the main policy writes to `outputs`.
Result<std::vector<SimulationResult>> SimulatePolicies(const SimulateOptions& options,
                                                       Config config, SimulationOutputs outputs) {
  std::vector<std::future<Result<SimulationResult>>> runs;
  for (const std::string& policy : ListPolicies(options, config.policy.name)) {
    config.policy.name = policy;
    runs.push_back(std::async(std::launch::async, SimulatePolicy, std::cref(options), config,
                              std::exchange(outputs, {})));
  }
  std::vector<SimulationResult> results;
  for (std::future<Result<SimulationResult>>& run : runs) {
    SPINDOWN_ASSIGN_OR_RETURN(results.emplace_back(), run.get());
  }
  AddSavings(results);
  return results;
}

Result<> CheckPromises(std::span<const SimulationResult> results) {
  for (const SimulationResult& result : results) {
    for (const char* field : {"stale_read_count", "lost_write_count", "unsafe_power_off_count"}) {
      if (result.report.value(field, 0) == 0) continue;
      return MakeError(ErrorCode::kCorrupt, "policy {} has {}={}", result.report["policy"].dump(),
                       field, result.report[field].dump());
    }
  }
  return {};
}

Result<> RunSimulate(const SimulateOptions& options) {
  SPINDOWN_RETURN_IF_ERROR(options.workload.Validate());
  SPINDOWN_ASSIGN_OR_RETURN(const Config config, options.config.Apply());
  OptionalOutputFile html;
  OptionalOutputFile timeline;
  OptionalOutputFile event_log;
  SPINDOWN_RETURN_IF_ERROR(html.Open(options.html_path));
  SPINDOWN_RETURN_IF_ERROR(timeline.Open(options.timeline_path));
  SPINDOWN_RETURN_IF_ERROR(event_log.Open(options.event_log_path));
  EnableHugePages();
  spdlog::set_level(options.is_verbose ? spdlog::level::debug : spdlog::level::critical);

  SPINDOWN_ASSIGN_OR_RETURN(
      const std::vector<SimulationResult> results,
      SimulatePolicies(options, config,
                       {.timeline = timeline.GetStream(), .event_log = event_log.GetStream()}));
  const std::string title = DescribeWorkload(options.workload);
  fmt::print("{}", options.should_print_json ? FormatJsonReport(results)
                                             : FormatTextReport(title, results));
  if (std::ostream* stream = html.GetStream()) *stream << FormatHtmlReport(title, results);
  for (OptionalOutputFile* file : {&html, &timeline, &event_log}) {
    SPINDOWN_RETURN_IF_ERROR(file->Flush());
  }
  return CheckPromises(results);
}

}  // namespace

void AddSimulateCommand(Command root) {
  Command command =
      root.AddSubcommand("simulate", "Run a whole cluster on virtual time and measure it.");
  SimulateOptions& options = command.BindAction(RunSimulate);
  options.workload.AddTo(command, ListScenarioNames());
  command.AddOption("--events", options.events_path, "Rows of timestamp_us,event,argument.")
      .SetValueName("FILE");
  command
      .AddOption("--model", options.model,
                 "With flow, estimate the load of the nodes from request counts, which is much "
                 "faster and checks no data.")
      .SetValueName("MODEL")
      .RequireChoice({"requests", "flow"});
  command
      .AddOption("--flow-step", options.flow_step_seconds,
                 "Time between two reports of the flow model; a divisor of 60. Default: 5, and up "
                 "to 60 for many volumes.")
      .SetValueName("SECONDS")
      .RequireRange(5, 60);
  command
      .AddOption(
          "--latency-windows", options.hourly_window_count,
          "Samples of a disk's load in each hour that the flow model runs request by request "
          "to estimate the read p99; 0 for none. Default: 32.")
      .RequireRange(0, 10000);
  command.AddOption("--nodes", options.node_count, "Storage servers.").RequireRange(2, 2000);
  command
      .AddOption("--racks", options.rack_count,
                 "Equal racks, in node order. Default: no labels; for rack-loss, at least 3 of up "
                 "to 30 servers.")
      .RequireRange(1, 2000);
  command
      .AddOption("--volumes-per-server", options.volumes_per_server,
                 "Divide a synthetic workload among this many unlabelled volumes for each server, "
                 "with tenants and guests. Default: 50 for the provider workloads.")
      .RequireRange(1, 1000);
  command
      .AddOption("--imports", options.import_count,
                 "Also import this many new volumes of 1 TB at once, each from its own host.")
      .RequireRange(0, 1000);
  command
      .AddOption("--queue-depth", options.max_queue_depth,
                 "Most requests in flight on one volume. Default: 16 with --volumes-per-server, "
                 "else no limit.")
      .RequireRange(1, 65536);
  command
      .AddOption("--backup", options.backup_mode,
                 "Snapshot every volume at 22:00; incremental also reads its changed blocks. "
                 "Default: snapshot for the provider workloads, else none.")
      .SetValueName("MODE")
      .RequireChoice({"none", "snapshot", "incremental"});
  options.config.AddShorthand(command, "--disks-per-node", "node.disk_count");
  options.config.AddShorthand(command, "--disk-profile", "disk.profile");
  options.config.AddShorthand(command, "--policy", "policy.name");
  options.config.AddTo(command, /*accepts_lists=*/true);

  std::vector<std::string> comparison_choices(kPolicyNames.begin(), kPolicyNames.end());
  comparison_choices.insert(comparison_choices.end(), {"all", "none"});
  command
      .AddOption("--compare", options.compared_policies,
                 "Also run these policies, in parallel. Default: always-on with --html, else none.")
      .RequireChoice(comparison_choices)
      .SetValueName("POLICY");
  command.AddFlag("--json", options.should_print_json, "Print the report as JSON.");
  command.AddOption("--html", options.html_path, "Write a self-contained report with charts.")
      .SetValueName("FILE");
  command.AddOption("--timeline", options.timeline_path, "Write measurements over time as CSV.")
      .SetValueName("FILE");
  command.AddOption("--event-log", options.event_log_path, "Write the controller's events.")
      .SetValueName("FILE");
  command.AddFlag("--keep-logs", options.should_keep_logs,
                  "Keep truncated log records in memory instead of pruning them.");
  command.AddFlag("--verbose", options.is_verbose, "Print the logs of the simulated processes.");
}

}  // namespace spindown
