#include "simulator/gates.h"

#include <nlohmann/json.hpp>

namespace spindown {
namespace {

// With the reference boot time of 60 s, the longest allowed read is 90 s.
constexpr Duration kMaxReadTimeWithoutBoot = 30s;
constexpr double kMaxWriteP99Milliseconds = 30;
constexpr double kMaxViolatedWindowFraction = 0.01;
constexpr double kMaxDiskCyclesPerDay = 12;
constexpr double kMaxScrubAgeDays = 30;
// A wake-up can take a server out of the reserve faster than a replacement boots.
constexpr double kMinReserveHeldFraction = 0.999;
constexpr double kMinImportRateFraction = 0.95;
constexpr double kMinVolumeTargetFraction = 0.99;
// Below the share of `always-on`, if that misses kMinVolumeTargetFraction.
constexpr double kVolumeTargetTolerance = 0.01;

}  // namespace

std::vector<std::string> ListFailedGates(const nlohmann::ordered_json& report,
                                         const Config& config) {
  std::vector<std::string> failed_gates;
  const bool is_estimate = report.at("model") == "flow";
  const auto require = [&](const char* field, auto compare, double limit) {
    if (is_estimate && (!report.contains(field) || report.at(field).is_null())) return;
    if (!compare(report.at(field).get<double>(), limit)) failed_gates.emplace_back(field);
  };
  for (const char* field :
       {"stale_read_count", "failed_read_count", "lost_write_count", "single_copy_write_count",
        "single_rack_write_count", "refused_write_count", "unsafe_power_off_count"}) {
    require(field, std::equal_to(), 0);
  }
  for (const char* field : {"late_backup_count", "backup_error_count", "import_error_count"}) {
    if (report.contains(field)) require(field, std::equal_to(), 0);
  }
  if (report.contains("import_rate_fraction")) {
    require("import_rate_fraction", std::greater_equal(), kMinImportRateFraction);
  }
  if (report.value("volumes_per_server", 0) > 0) {
    require("volume_target_fraction", std::greater_equal(), kMinVolumeTargetFraction);
  }
  // Without a window, the latency gates below would hold vacuously.
  require("window_count", std::greater(), 0);
  require("read_max_ms", std::less_equal(),
          1000 * ToSeconds(config.node.boot_time + kMaxReadTimeWithoutBoot));
  require("read_p99_ms", std::less(), 1000 * ToSeconds(config.policy.target_latency));
  require("violated_window_count", std::less_equal(),
          kMaxViolatedWindowFraction * report.at("window_count").get<double>());
  require("write_p99_ms", std::less(), kMaxWriteP99Milliseconds);
  require("max_disk_cycles_per_day", std::less_equal(), kMaxDiskCyclesPerDay);
  require("max_node_memory_bytes", std::less_equal(), config.node.memory_size);
  require("max_scrub_age_days", std::less_equal(), kMaxScrubAgeDays);
  if (is_estimate && !report.contains("shed_reserve")) return failed_gates;
  const auto& reserve = report.at("shed_reserve");
  if (reserve.value("held_fraction", 0.0) + reserve.value("held_by_spare_fraction", 0.0) <
      kMinReserveHeldFraction) {
    failed_gates.emplace_back("shed_reserve");
  }
  return failed_gates;
}

void ApplyBaselineToGates(const nlohmann::ordered_json& baseline, nlohmann::ordered_json& report) {
  constexpr const char* kField = "volume_target_fraction";
  const double baseline_fraction = baseline.value(kField, 1.0);
  if (baseline_fraction >= kMinVolumeTargetFraction ||
      report.at(kField) < baseline_fraction - kVolumeTargetTolerance) {
    return;
  }
  std::vector<std::string> failed_gates = report.at("failed_gates");
  std::erase(failed_gates, kField);
  report["failed_gates"] = failed_gates;
}

}  // namespace spindown
