#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cli/command.h"
#include "workload/synthetic_workload.h"
#include "workload/trace_workload.h"

namespace spindown {

// The options that select the load of `simulate` and `replay`. It must not move after AddTo.
struct WorkloadOptions {
  std::string workload_name;  // Empty with traces.
  std::vector<std::string> trace_paths;
  std::string volumes_path;
  std::optional<double> hours;
  std::optional<double> start_hour;
  uint64_t seed = 1;
  double load_factor = 1;
  bool ignores_classes = false;
  bool is_aged = false;

  // `workload_names` are the choices of --workload.
  void AddTo(Command command, const std::vector<std::string_view>& workload_names);
  // Fails with kInvalidArgument unless a workload or a trace is selected.
  Result<> Validate() const;

  // Unset without --aged.
  std::optional<uint64_t> GetAgingSeed() const;
  // Returns `workload`, without its class labels under --ignore-classes.
  std::unique_ptr<Workload> ApplyClassOption(std::unique_ptr<Workload> workload) const;
  TraceOptions BuildTraceOptions() const;
  // Returns `defaults` with the values of the command line.
  SyntheticOptions BuildSyntheticOptions(SyntheticOptions defaults) const;
};

}  // namespace spindown
