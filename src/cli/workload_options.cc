#include "cli/workload_options.h"

#include "workload/unlabelled_workload.h"

namespace spindown {
namespace {

std::optional<Duration> ConvertHours(std::optional<double> hours) {
  if (!hours) return std::nullopt;
  return std::chrono::round<std::chrono::milliseconds>(*hours * 1h);
}

}  // namespace

void WorkloadOptions::AddTo(Command command, const std::vector<std::string_view>& workload_names) {
  const Option workload = command.AddOption("--workload", workload_name, "Synthetic workload.")
                              .RequireChoice({workload_names.begin(), workload_names.end()})
                              .SetValueName("NAME");
  const Option trace =
      command
          .AddOption(
              "--trace", trace_paths,
              "MSR Cambridge or Alibaba CSV, blkparse output or a fio log; may be compressed.")
          .Exclude(workload)
          .SetValueName("FILE");
  command.AddOption("--volumes", volumes_path, "Rows of device_id,size_bytes[,class] for --trace.")
      .Exclude(workload)
      .SetValueName("FILE");
  command.AddOption("--hours", hours, "Length of the run. Default: the whole workload or trace.")
      .RequireRange(0.0001, 8784);
  command.AddOption("--start-hour", start_hour, "Start of the run, in hours from Monday 00:00.")
      .RequireRange(0, 168);
  command.AddOption("--seed", seed, "Seed of all randomness.");
  command.AddOption("--load-factor", load_factor, "Multiplier of the synthetic request rates.")
      .RequireRange(0.0001, 1000)
      .Exclude(trace);
  command.AddFlag("--ignore-classes", ignores_classes, "Create every volume with class standard.");
  command.AddFlag("--aged", is_aged, "Resize, delete and recreate the volumes before the run.");
}

Result<> WorkloadOptions::Validate() const {
  if (workload_name.empty() && trace_paths.empty()) {
    return MakeError(ErrorCode::kInvalidArgument, "--workload or --trace is required");
  }
  return {};
}

std::optional<uint64_t> WorkloadOptions::GetAgingSeed() const {
  return is_aged ? std::optional(seed) : std::nullopt;
}

std::unique_ptr<Workload> WorkloadOptions::ApplyClassOption(
    std::unique_ptr<Workload> workload) const {
  return ignores_classes ? MakeUnlabelledWorkload(std::move(workload)) : std::move(workload);
}

TraceOptions WorkloadOptions::BuildTraceOptions() const {
  return {.trace_paths = trace_paths,
          .volumes_path = volumes_path,
          .calendar_start = ConvertHours(start_hour),
          .duration = ConvertHours(hours)};
}

SyntheticOptions WorkloadOptions::BuildSyntheticOptions(SyntheticOptions defaults) const {
  defaults.seed = seed;
  defaults.load_factor *= load_factor;
  defaults.calendar_start = ConvertHours(start_hour).value_or(defaults.calendar_start);
  defaults.duration = ConvertHours(hours).value_or(defaults.duration);
  return defaults;
}

}  // namespace spindown
