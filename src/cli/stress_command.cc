#include "cli/stress_command.h"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/files.h"
#include "base/histogram.h"
#include "base/result_macros.h"
#include "base/text.h"
#include "cli/table.h"
#include "gateway/nbd/protocol.h"
#include "workload/load/random_load.h"

namespace spindown {
namespace {

struct StressOptions {
  std::vector<std::string> uris;
  bool may_overwrite = false;
  uint32_t client_count = 8;
  double request_rate = 5000;
  double seconds = 10;
  double timeout_seconds = 120;
  double move_seconds = 0;
  std::string region_size = "256K";
  uint64_t seed = 1;
  std::string history_path;
  bool prints_json = false;
};

Result<RandomLoadOptions> MakeLoadOptions(const StressOptions& options) {
  SPINDOWN_ASSIGN_OR_RETURN(const uint64_t region_size, ParseSize(options.region_size));
  if (region_size == 0 || region_size % kSectorSize != 0 || region_size > nbd::kMaxPayloadSize) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "--region-size is {}; expected a multiple of 512 up to {}", region_size,
                     FormatSize(nbd::kMaxPayloadSize));
  }
  RandomLoadOptions load{.clients_per_volume = options.client_count,
                         .request_rate = options.request_rate,
                         .duration = FromSeconds(options.seconds),
                         .request_timeout = FromSeconds(options.timeout_seconds),
                         .move_interval = FromSeconds(options.move_seconds),
                         .region_size = region_size,
                         .seed = options.seed};
  for (const std::string& uri : options.uris) {
    SPINDOWN_ASSIGN_OR_RETURN(load.endpoints.emplace_back(), LoadNbdEndpoint(uri));
  }
  return load;
}

std::string FormatHistory(std::span<const HistoryOperation> history) {
  std::string text = "start_seconds,end_seconds,client,volume,operation,succeeded,offset,values\n";
  for (const HistoryOperation& operation : history) {
    text += fmt::format("{:.6f},{:.6f},{},{},{},{},{},", ToSeconds(operation.start_time),
                        ToSeconds(operation.end_time), operation.client, operation.volume,
                        operation.is_write ? "write" : "read", operation.has_succeeded,
                        operation.offset);
    for (const ValueRun& run : operation.values) {
      text += fmt::format("{:#x}*{} ", run.value, run.length);
    }
    text.back() = '\n';
  }
  return text;
}

nlohmann::ordered_json SummarizeHistory(std::span<const HistoryOperation> history) {
  nlohmann::ordered_json summary;
  for (const std::string kind : {"read", "write"}) {
    LatencyHistogram latencies;
    uint64_t failure_count = 0;
    for (const HistoryOperation& operation : history) {
      if (operation.is_write != (kind == "write")) continue;
      latencies.Record(operation.end_time - operation.start_time);
      if (!operation.has_succeeded) ++failure_count;
    }
    summary[kind + "_count"] = latencies.count();
    summary["failed_" + kind + "_count"] = failure_count;
    summary[kind + "_p99_ms"] = latencies.GetPercentile(99) / 1.0ms;
    summary[kind + "_max_ms"] = latencies.max() / 1.0ms;
  }
  return summary;
}

Result<> RunStress(const StressOptions& options) {
  SPINDOWN_ASSIGN_OR_RETURN(RandomLoadOptions load_options, MakeLoadOptions(options));
  EventLoop loop;
  SPINDOWN_ASSIGN_OR_RETURN(const RandomLoadResult load,
                            loop.Run(RunRandomLoad(loop, std::move(load_options),
                                                   [] { fmt::print(stderr, "load started\n"); })));
  const std::vector<std::string> violations = CheckHistory(load.history);
  nlohmann::ordered_json summary = SummarizeHistory(load.history);
  summary["violation_count"] = violations.size();
  if (options.prints_json) {
    summary["violations"] = violations;
    PrintJson(summary);
  } else {
    for (const auto& [name, value] : summary.items()) fmt::print("{:20}{}\n", name, value.dump());
  }
  if (!options.history_path.empty()) {
    SPINDOWN_RETURN_IF_ERROR(WritePrivateFile(options.history_path, FormatHistory(load.history)));
  }
  if (violations.empty()) return load.final_read;
  return MakeError(ErrorCode::kCorrupt, "the history is inconsistent:\n{}",
                   fmt::join(violations, "\n"));
}

}  // namespace

void AddStressCommand(Command root) {
  Command command = root.AddSubcommand(
      "stress", "Run concurrent random NBD requests and check that their history is linearizable.");
  StressOptions& options = command.BindAction(RunStress);
  command
      .AddOption("URI", options.uris, "NBD URIs. Those with one name are gateways of one volume.")
      .Require();
  command
      .AddFlag("--overwrite", options.may_overwrite, "Confirm that the volumes' data is destroyed.")
      .Require();
  command.AddOption("--clients", options.client_count, "Concurrent requests to each volume.")
      .RequireRange(1, 1024);
  command.AddOption("--rate", options.request_rate, "Most requests per second, over all clients.")
      .RequireRange(0.1, 1e9);
  command
      .AddOption("--seconds", options.seconds, "Duration. SIGINT or SIGTERM ends the load early.")
      .RequireRange(0, 1e7);
  command
      .AddOption("--timeout", options.timeout_seconds,
                 "Seconds after which a client abandons a request and reconnects.")
      .RequireRange(0.001, 1e7);
  command
      .AddOption("--move-every", options.move_seconds,
                 "Seconds between moves to the next gateway. 0 moves only after a failure.")
      .RequireRange(0, 1e7);
  command
      .AddOption("--region-size", options.region_size,
                 "Size of each of the 16 regions of a volume that get the requests.")
      .SetValueName("SIZE");
  command.AddOption("--seed", options.seed, "Seed of the random requests.");
  command.AddOption("--history", options.history_path, "Write every operation to this CSV file.")
      .SetValueName("FILE");
  command.AddFlag("--json", options.prints_json, "Print JSON.");
}

}  // namespace spindown
