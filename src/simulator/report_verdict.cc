#include "simulator/report_verdict.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <nlohmann/json.hpp>

#include <algorithm>
#include <array>
#include <string>
#include <vector>

namespace spindown {
namespace {

using Json = nlohmann::ordered_json;

struct GateText {
  std::string_view gate;
  std::string_view format;  // Takes the report's field of that name.
};

constexpr auto kGateTexts = std::to_array<GateText>({
    {"stale_read_count", "Reads that returned old data: {:.0f}."},
    {"failed_read_count", "Reads that failed: {:.0f}."},
    {"lost_write_count", "Writes that were lost: {:.0f}."},
    {"refused_write_count", "Writes that were refused: {:.0f}."},
    {"read_max_ms", "The longest read took {:.0f} ms."},
    {"read_p99_ms", "1% of the reads took at least {:.1f} ms."},
    {"write_p99_ms", "1% of the writes took at least {:.1f} ms."},
    {"max_disk_cycles_per_day", "A disk spun up at a rate of {:.1f} times a day."},
});

Json MakeItem(std::string_view label, std::string value, std::string detail, bool is_failure) {
  return {{"label", label},
          {"value", std::move(value)},
          {"detail", std::move(detail)},
          {"is_failure", is_failure}};
}

Json DescribeSaving(const Json& report, std::string_view label, const std::string& scope,
                    std::string_view subject) {
  const double kwh = report.at(scope + "_kwh");
  const std::string use = fmt::format("{} used {:.4g} kWh", subject, kwh);
  if (!report.contains(scope + "_saving")) {
    return MakeItem(label, "Unknown", use + ". A saving needs --compare always-on.", false);
  }
  const double saving = report.at(scope + "_saving");
  std::string detail = use;
  if (saving < 1) detail += fmt::format(", against {:.4g} kWh if always on", kwh / (1 - saving));
  const bool is_valid = report.at("failed_gates").empty();
  const std::vector<std::string> gates = report.at("failed_gates");
  detail += is_valid ? "."
                     : fmt::format(". It does not count, because these gates failed: {}.",
                                   fmt::join(gates, ", "));
  return MakeItem(label, fmt::format("{:.1f}%", 100 * saving), detail, saving < 0 || !is_valid);
}

Json DescribeTarget(const Json& report, bool has_window_gate_failed) {
  constexpr std::string_view kLabel = "Latency target";
  const std::string target = fmt::format("The target is {:g}% of reads under {:g} ms.",
                                         report.at("target_percentile").get<double>(),
                                         report.at("target_latency_ms").get<double>());
  const uint64_t window_count = report.at("window_count");
  if (window_count == 0) {
    return MakeItem(kLabel, "Not tested", target + " No read came outside caps and faults.", true);
  }
  const bool is_met_overall = report.at("is_target_met");
  const bool has_held = is_met_overall && !has_window_gate_failed;
  std::string exclusions;
  for (const std::string kind : {"cap", "fault"}) {
    const Json::json_pointer longest_read("/" + kind + "_windows/read_max_ms");
    if (!report.contains(longest_read)) continue;
    exclusions += fmt::format(" Windows with a {} are left out; their longest read took {:.1f} s.",
                              kind, report.at(longest_read).get<double>() / 1000);
  }
  return MakeItem(
      kLabel, has_held ? "Held" : "Missed",
      fmt::format("{} It was {} over {}, and missed in {} of {} windows; 1% may miss it.{}", target,
                  is_met_overall ? "met" : "missed",
                  exclusions.empty() ? "the whole run" : "the undisturbed windows",
                  report.at("violated_window_count").get<uint64_t>(), window_count, exclusions),
      !has_held);
}

std::string DescribeGate(const Json& report, const std::string& gate) {
  const auto* const text = std::ranges::find(kGateTexts, gate, &GateText::gate);
  if (text == kGateTexts.end()) return fmt::format("The check {} failed.", gate);
  return fmt::format(fmt::runtime(text->format), report.at(gate).get<double>());
}

}  // namespace

Json BuildVerdict(const Json& report) {
  std::vector<std::string> gates = report.at("failed_gates");
  const bool has_window_gate_failed = std::erase(gates, "violated_window_count") > 0;
  std::erase(gates, "window_count");
  for (std::string& gate : gates) gate = DescribeGate(report, gate);
  const bool is_estimate = report.at("model") == "flow";
  const char* const passed_checks =
      is_estimate ? "The flow model estimates disk wear. It checks neither "
                    "data nor write latency."
                  : "Every read was right, no write was lost, and write latency and disk wear were "
                    "within their limits.";
  return {DescribeSaving(report, "Disk saving", "disk", "The disks"),
          DescribeSaving(report, "Cluster saving", "cluster",
                         "The storage servers, without the control hosts,"),
          DescribeTarget(report, has_window_gate_failed),
          MakeItem("Other checks", gates.empty() ? "Passed" : "Failed",
                   gates.empty() ? passed_checks : fmt::to_string(fmt::join(gates, " ")),
                   !gates.empty())};
}

}  // namespace spindown
