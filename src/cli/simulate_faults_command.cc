#include "cli/simulate_faults_command.h"

#include <nlohmann/json.hpp>

#include <map>
#include <set>

#include "base/result_macros.h"
#include "cli/table.h"
#include "fault_simulation/seed_runner.h"

namespace spindown {
namespace {

using fault_simulation::SeedRange;
using fault_simulation::SeedResult;
using fault_simulation::SimulateSeed;

constexpr uint64_t kProgressInterval = 10000;

struct SimulateFaultsOptions {
  SeedRange range;
  uint32_t job_count = 1;
  bool should_trace = false;
  bool is_json = false;
};

struct Summary {
  void AddResult(const SeedResult& result) {
    request_count += result.request_count;
    simulated_time += std::chrono::round<std::chrono::milliseconds>(result.simulated_time);
    for (const std::string& name : result.hit_probes) ++probe_seed_counts[name];
    if (!result.violation.empty()) {
      failed_seeds.insert(result.seed);
      fmt::print(stderr, "seed {0}: {1}\n  replay: spindown simulate-faults --seed {0} --trace\n",
                 result.seed, result.violation);
    }
    if (++seed_count % kProgressInterval == 0) fmt::print(stderr, "{} seeds done\n", seed_count);
  }

  double GetSimulatedHours() const { return simulated_time / 1.0h; }

  void PrintAsJson() const {
    const nlohmann::ordered_json json = {{"seed_count", seed_count},
                                         {"failed_seeds", failed_seeds},
                                         {"request_count", request_count},
                                         {"simulated_hours", GetSimulatedHours()},
                                         {"probe_seed_counts", probe_seed_counts}};
    PrintJson(json);
  }

  void PrintAsText() const {
    fmt::print("{:>7}  PROBE\n", "SEEDS");
    for (const auto& [name, count] : probe_seed_counts) fmt::print("{:>7}  {}\n", count, name);
    fmt::print("\n{} seeds, {} failed, {} requests, {:.1f} simulated hours\n", seed_count,
               failed_seeds.size(), request_count, GetSimulatedHours());
  }

  uint64_t seed_count = 0;
  std::set<uint64_t> failed_seeds;
  uint64_t request_count = 0;
  std::chrono::milliseconds simulated_time{};
  std::map<std::string, uint64_t> probe_seed_counts;
};

Result<> RunSimulateFaults(const SimulateFaultsOptions& options) {
  Summary summary;
  if (options.should_trace) {
    summary.AddResult(SimulateSeed(options.range.first_seed, /*should_trace=*/true));
  } else {
    SPINDOWN_RETURN_IF_ERROR(
        RunSeeds(options.range, options.job_count,
                 [&](const SeedResult& result) { summary.AddResult(result); }));
  }
  if (options.is_json) {
    summary.PrintAsJson();
  } else {
    summary.PrintAsText();
  }
  if (summary.failed_seeds.empty()) return {};
  return MakeError(ErrorCode::kCorrupt, "{} of {} seeds failed", summary.failed_seeds.size(),
                   summary.seed_count);
}

}  // namespace

void AddSimulateFaultsCommand(Command root) {
  Command command = root.AddSubcommand(
      "simulate-faults", "Check the promises on simulated clusters under seeded random faults.");
  auto& options = command.BindAction(RunSimulateFaults);
  command.AddOption("--seed", options.range.first_seed, "First seed.");
  const Option count = command.AddOption("--count", options.range.seed_count, "Number of seeds.")
                           .RequireRange(1, 1e9);
  command.AddOption("--jobs", options.job_count, "Seeds that run in parallel.")
      .RequireRange(1, 512);
  command.AddFlag("--trace", options.should_trace, "Print every event of one seed.").Exclude(count);
  command.AddFlag("--json", options.is_json, "Print the summary as JSON.");
}

}  // namespace spindown
