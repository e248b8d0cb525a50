#include "cli/replay_command.h"

#include <algorithm>
#include <set>

#include "base/result_macros.h"
#include "base/text.h"
#include "cli/client_options.h"
#include "cli/workload_options.h"
#include "replay/replay.h"
#include "workload/catalog.h"

namespace spindown {
namespace {

struct ReplayCommandOptions : ClientOptions {
  WorkloadOptions workload;
  uint32_t thread_count = 1;
  double time_scale = 1;
  double start_delay_seconds = 2;
  std::string max_request_size = FormatExactSize(kMaxWorkloadRequestSize);
  std::string certificate_directory;
  std::string client_name;
  bool keeps_volumes = false;
};

// Returns the options that scale a synthetic workload to the cluster.
Result<SyntheticOptions> FetchClusterSize(const ClientOptions& options) {
  SPINDOWN_ASSIGN_OR_RETURN(ApiJson response, options.Call({.target = "/v1/disks"}));
  const ApiJson& disks = response["disks"];
  if (disks.empty()) return MakeError(ErrorCode::kNoSpace, "the cluster has no disks");
  std::set<std::string> nodes;
  uint64_t home_capacity = UINT64_MAX;
  size_t disk_count = 0;
  for (const ApiJson& disk : disks) {
    if (disk.value("is_log_device", false)) continue;
    ++disk_count;
    nodes.insert(disk.value("node", ""));
    home_capacity = std::min(home_capacity, disk.value("capacity_bytes", home_capacity));
  }
  return SyntheticOptions{.node_count = static_cast<uint32_t>(nodes.size()),
                          .disks_per_node = static_cast<uint32_t>(disk_count / nodes.size()),
                          .home_capacity = home_capacity};
}

void PrintProgress(const ApiJson& sample) {
  fmt::print(stderr, "{:6.0f} s: {:.0f} W, {} servers powered, {} disks spinning\n",
             sample.value("seconds", 0.0), sample.value("watts", 0.0),
             sample.value("powered_node_count", 0), sample.value("spinning_disk_count", 0));
}

Result<ReplayOptions> BuildReplayOptions(const ReplayCommandOptions& options) {
  const WorkloadOptions& workload = options.workload;
  SPINDOWN_RETURN_IF_ERROR(workload.Validate());
  SPINDOWN_ASSIGN_OR_RETURN(const uint64_t max_request_size, ParseSize(options.max_request_size));
  if (max_request_size == 0 || max_request_size % kSectorSize != 0) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "--max-request-size is {}; expected a positive multiple of 512",
                     max_request_size);
  }
  ReplayOptions replay{.connect_api = [&options] { return options.Connect(); },
                       .thread_count = options.thread_count,
                       .time_scale = options.time_scale,
                       .start_delay = FromSeconds(options.start_delay_seconds),
                       .max_request_size = max_request_size,
                       .certificate_directory = options.certificate_directory,
                       .client_name = options.client_name,
                       .keeps_volumes = options.keeps_volumes,
                       .aging_seed = workload.GetAgingSeed(),
                       .on_sample = PrintProgress};
  if (workload.workload_name.empty()) {
    replay.make_workload = std::bind_front(OpenTraceWorkload, workload.BuildTraceOptions());
  } else {
    SPINDOWN_ASSIGN_OR_RETURN(const SyntheticOptions cluster_size, FetchClusterSize(options));
    replay.make_workload = std::bind_front(MakeNamedWorkload, workload.workload_name,
                                           workload.BuildSyntheticOptions(cluster_size));
  }
  replay.make_workload =
      [&workload,
       make_labelled = std::move(replay.make_workload)]() -> Result<std::unique_ptr<Workload>> {
    SPINDOWN_ASSIGN_OR_RETURN(std::unique_ptr<Workload> labelled, make_labelled());
    return workload.ApplyClassOption(std::move(labelled));
  };
  return replay;
}

void PrintReport(const ApiJson& report) {
  for (const auto& [name, value] : report.items()) {
    if (value.is_number_float()) fmt::print("{:24}{:.6g}\n", name, value.get<double>());
    if (value.is_number_integer()) fmt::print("{:24}{}\n", name, value.dump());
  }
}

Result<> RunReplayCommand(const ReplayCommandOptions& options) {
  SPINDOWN_ASSIGN_OR_RETURN(const ReplayOptions replay, BuildReplayOptions(options));
  SPINDOWN_ASSIGN_OR_RETURN(const ApiJson report, RunReplay(replay));
  options.Print(report, PrintReport);
  for (const char* field : {"stale_read_count", "failed_read_count", "refused_write_count"}) {
    if (report[field] != 0) {
      return MakeError(ErrorCode::kIoError, "{} is {}", field, report[field].dump());
    }
  }
  return {};
}

}  // namespace

void AddReplayCommand(Command root) {
  auto [command, options] = AddClientCommand(
      root, "replay", RunReplayCommand,
      "Send a workload to new volumes of a cluster over NBD, in real time, and check every read.");
  options.workload.AddTo(command, ListWorkloadNames());
  command
      .AddOption("--threads", options.thread_count, "Threads among which the volumes are divided.")
      .RequireRange(1, 256);
  command
      .AddOption("--time-scale", options.time_scale,
                 "Divisor of the request times, for a cluster with the same --time-scale.")
      .RequireRange(0.1, 1000);
  command
      .AddOption("--start-delay", options.start_delay_seconds,
                 "Seconds from the creation of the volumes to the first request, at least.")
      .RequireRange(0, 1e6);
  command.AddOption("--max-request-size", options.max_request_size, "Truncate longer requests.")
      .SetValueName("SIZE");
  command
      .AddOption("--tls-certificates", options.certificate_directory,
                 "NBD client credentials, for gateways that require TLS.")
      .SetValueName("DIR");
  command
      .AddOption("--tls-client", options.client_name,
                 "Name in those credentials, which is granted the volumes.")
      .SetValueName("NAME");
  command.AddFlag("--keep-volumes", options.keeps_volumes, "Do not delete the volumes at the end.");
}

}  // namespace spindown
