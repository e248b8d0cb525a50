#include "simulator/report_format.h"

#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <vector>

#include "base/text.h"
#include "simulator/gates.h"
#include "simulator/report_verdict.h"

namespace spindown {
namespace {

using Json = nlohmann::ordered_json;
using Table = std::vector<std::vector<std::string>>;

#pragma clang diagnostic ignored "-Wc23-extensions"
constexpr char kHtmlTemplate[] = {
#embed "report.html" suffix(, 0)
};

struct SummaryRow {
  std::string_view label;
  const char* pointer;  // A JSON pointer into the report.
  int decimal_count = 0;
  double factor = 1;
};

constexpr auto kSummaryRows = std::to_array<SummaryRow>({
    {"Disk energy, kWh", "/disk_kwh", 3},
    {"Disk saving, %", "/disk_saving", 1, 100},
    {"  Without empty servers, %", "/disk_saving_without_empty_servers", 1, 100},
    {"Cluster energy, kWh", "/cluster_kwh", 3},
    {"Cluster saving, %", "/cluster_saving", 1, 100},
    {"  Without empty servers, %", "/cluster_saving_without_empty_servers", 1, 100},
    {"Reads", "/read_count"},
    {"Writes", "/write_count"},
    {"Read p99, ms", "/read_p99_ms", 1},
    {"Read p99.9, ms", "/read_p999_ms", 1},
    {"Longest read, ms", "/read_max_ms", 1},
    {"Reads over 1 s", "/reads_over_1s_count"},
    {"Write p99, ms", "/write_p99_ms", 1},
    {"Windows", "/window_count"},
    {"Violated windows", "/violated_window_count"},
    {"Volumes missing the target, %", "/volume_miss_fraction", 1, 100},
    {"Often read volumes on target, %", "/volume_target_fraction", 1, 100},
    {"Reads over 1 s of other volumes", "/rarely_read_volumes/reads_over_1s_count"},
    {"Imports, % of their rate", "/import_rate_fraction", 1, 100},
    {"Read p99 in cap windows, ms", "/cap_windows/read_p99_ms", 1},
    {"Read p99 in fault windows, ms", "/fault_windows/read_p99_ms", 1},
    {"Longest read in fault windows, ms", "/fault_windows/read_max_ms", 1},
    {"Recovery after power returned, s", "/power_cut/recovery_seconds", 1},
    {"Most start/stop cycles a day", "/max_disk_cycles_per_day", 1},
    {"Shed reserve held, %", "/shed_reserve/held_fraction", 2, 100},
    {"Shed reserve's disk energy, kWh", "/reserve_disk_kwh", 3},
    {"  With its servers, kWh", "/reserve_cluster_kwh", 3},
    {"Log wraps", "/log_wrap_count"},
    {"Failed reads", "/failed_read_count"},
    {"Stale reads", "/stale_read_count"},
    {"Refused writes", "/refused_write_count"},
    {"Lost writes", "/lost_write_count"},
    {"Unsafe power-offs", "/unsafe_power_off_count"},
});

std::vector<std::string> BuildHeaderRow(std::string label,
                                        std::span<const SimulationResult> results) {
  std::vector<std::string> row = {std::move(label)};
  for (const SimulationResult& result : results) row.push_back(result.report["policy"]);
  return row;
}

// One column for each policy. Rows for which the first report has no number are omitted.
Table BuildSummaryTable(std::span<const SimulationResult> results) {
  Table table = {BuildHeaderRow("Policy", results)};
  for (const SummaryRow& row : kSummaryRows) {
    const Json::json_pointer pointer(row.pointer);
    if (results.front().report.value(pointer, Json()).is_null()) continue;
    table.push_back({std::string(row.label)});
    for (const SimulationResult& result : results) {
      const Json value = result.report.value(pointer, Json());
      table.back().push_back(
          value.is_number()
              ? fmt::format("{:.{}f}", value.get<double>() * row.factor, row.decimal_count)
              : "-");
    }
  }
  return table;
}

// Omits the causes to which no policy owes any energy.
Table BuildCauseTable(std::span<const SimulationResult> results) {
  Table table = {BuildHeaderRow("Disk energy by cause, kWh", results)};
  for (const std::string_view cause : GetEnumNames(EnergyCause{})) {
    const auto get_kwh = [&](const SimulationResult& result) -> double {
      return result.report["disk_kwh_by_cause"][cause];
    };
    if (std::ranges::none_of(results, get_kwh)) continue;
    table.push_back({std::string(cause)});
    for (const SimulationResult& result : results) {
      table.back().push_back(fmt::format("{:.3f}", get_kwh(result)));
    }
  }
  return table;
}

std::string DescribeRun(const Json& report) {
  return fmt::format("{}, {:g} hours; {} servers of {} {} disks{}; {} volumes; seed {}",
                     report["model"] == "flow" ? "Estimates of the flow model" : "Virtual time",
                     report["simulated_hours"].get<double>(), report["node_count"].dump(),
                     report["disks_per_node"].dump(), report["disk_profile"].get<std::string>(),
                     report["has_slot_power_control"] == true ? " with slot power-off" : "",
                     report["volume_count"].dump(), report["seed"].dump());
}

std::string DescribeShed(const Json& shed) {
  const std::string obstacle = shed["obstacle"];
  return fmt::format("shed at {:.2f} h: {} to {} servers, {:.0f} to {:.0f} W, in {:.1f} s{}{}",
                     shed["start_hours"].get<double>(), shed["powered_before"].dump(),
                     shed["powered_after"].dump(), shed["watts_before"].get<double>(),
                     shed["watts_after"].get<double>(), shed["seconds"].get<double>(),
                     obstacle.empty() ? "" : "; ", obstacle);
}

std::vector<std::string> ListNotes(std::span<const SimulationResult> results) {
  std::vector<std::string> notes;
  for (const SimulationResult& result : results) {
    const std::string policy = result.report["policy"];
    for (const Json& shed : result.report["sheds"]) {
      notes.push_back(fmt::format("{}: {}", policy, DescribeShed(shed)));
    }
    const std::vector<std::string> gates = result.report["failed_gates"];
    const bool is_estimate = result.report["model"] == "flow";
    notes.push_back(
        gates.empty()
            ? fmt::format("{}: every {}gate holds", policy, is_estimate ? "estimated " : "")
            : fmt::format("{}: failed gates: {}", policy, fmt::join(gates, ", ")));
  }
  if (const Json& report = results.front().report;
      report.contains("cap_windows") || report.contains("fault_windows")) {
    notes.emplace_back("Latencies leave out cap and fault windows, unless their row names them.");
  }
  return notes;
}

// Returns an array for each column. A disk state is one decimal digit.
Json ConvertToColumns(const std::vector<TimelineRow>& timeline) {
  Json columns = Json::object();
  for (const TimelineRow& row : timeline) {
    for (const auto& cell : row.values.items()) columns[cell.key()].push_back(cell.value());
    std::string states;
    for (const DiskState state : row.disk_states) {
      states.push_back(static_cast<char>('0' + std::to_underlying(state)));
    }
    columns["is_fault_window"].push_back(row.is_fault_window);
    columns["has_reports"].push_back(row.has_reports);
    columns["disk_states"].push_back(std::move(states));
  }
  return columns;
}

}  // namespace

void AddSavings(std::span<SimulationResult> results) {
  const auto baseline = std::ranges::find_if(results, [](const SimulationResult& result) {
    return result.report["policy"] == "always-on";
  });
  if (baseline == results.end() || results.size() == 1) return;
  for (SimulationResult& result : results) ApplyBaselineToGates(baseline->report, result.report);
  for (const std::string scope : {"disk", "cluster"}) {
    const double baseline_kwh = baseline->report[scope + "_kwh"];
    const double occupied_kwh =
        baseline_kwh - baseline->report["empty_servers"][scope + "_kwh"].get<double>();
    for (SimulationResult& result : results) {
      const double kwh = result.report[scope + "_kwh"];
      result.report[scope + "_saving"] = baseline_kwh > 0 ? 1 - (kwh / baseline_kwh) : 0;
      result.report[scope + "_saving_without_empty_servers"] =
          occupied_kwh > 0 ? 1 - (kwh / occupied_kwh) : 0;
    }
  }
}

std::string FormatJsonReport(std::span<const SimulationResult> results) {
  Json report = results.front().report;
  for (const SimulationResult& result : results.subspan(1)) {
    report["comparisons"].push_back(result.report);
  }
  return report.dump(2) + "\n";
}

std::string FormatTextReport(std::string_view title, std::span<const SimulationResult> results) {
  std::string text = fmt::format("{}\n{}\n\n", title, DescribeRun(results.front().report));
  for (const Table& table : {BuildSummaryTable(results), BuildCauseTable(results)}) {
    for (const std::vector<std::string>& row : table) {
      text += fmt::format("{:34}{:>14}\n", row.front(), fmt::join(std::span(row).subspan(1), ""));
    }
    text += '\n';
  }
  return fmt::format("{}{}\n", text, fmt::join(ListNotes(results), "\n"));
}

std::string FormatHtmlReport(std::string_view title, std::span<const SimulationResult> results) {
  Json page = {{"title", title},
               {"description", DescribeRun(results.front().report)},
               {"verdict", BuildVerdict(results.front().report)},
               {"table", BuildSummaryTable(results)},
               {"notes", ListNotes(results)}};
  for (const auto& [cause, joules] : MakeJoulesByCause()) {
    page["cause_descriptions"][FormatEnum(cause)] = DescribeCause(cause);
  }
  for (const SimulationResult& result : results) {
    page["runs"].push_back(
        {{"report", result.report}, {"columns", ConvertToColumns(result.timeline)}});
  }
  // A file name in the title may be invalid UTF-8, or contain "</script>".
  const std::string data = absl::StrReplaceAll(
      page.dump(-1, ' ', false, Json::error_handler_t::replace), {{"<", "\\u003c"}});
  return absl::StrReplaceAll(kHtmlTemplate, {{"{{data}}", data}});
}

}  // namespace spindown
