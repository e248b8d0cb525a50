#include "base/text.h"
#include "cli/client_commands.h"
#include "cli/client_options.h"
#include "cli/table.h"
#include "deployment/api_requests.h"

namespace spindown {
namespace {

struct LatencyOptions : ClientOptions {
  std::string name;
  std::optional<std::string> from;
  std::optional<std::string> to;
  std::optional<std::string> step;
  std::optional<uint32_t> limit;
};

std::string FormatLatency(const ApiJson& milliseconds) {
  if (milliseconds.is_null()) return "-";
  const auto value = milliseconds.get<double>();
  return value < 1000 ? fmt::format("{:.1f}ms", value) : fmt::format("{:.1f}s", value / 1000);
}

std::string DescribeSlowestRequest(const ApiJson& request) {
  if (request.is_null()) return "";
  std::string text =
      fmt::format("{} {} until {}: {}", FormatLatency(request.at("latency_ms")),
                  FormatValue(request.at("operation")), FormatValue(request.at("end_time")),
                  FormatValue(request.at("cause")));
  if (request.at("node").is_null()) return text;
  return fmt::format("{}, disk {} of {}", text, FormatValue(request.at("disk")),
                     FormatValue(request.at("node")));
}

ApiJson BuildRow(const ApiJson& label, const ApiJson& sample) {
  const ApiJson& reads = sample.at("reads");
  const ApiJson& writes = sample.at("writes");
  const ApiJson& causes = sample.at("causes");
  return {{"label", label},
          {"read_count", reads.at("count")},
          {"read_bytes", reads.at("bytes")},
          {"read_p50", reads.at("p50_ms")},
          {"read_p99", reads.at("p99_ms")},
          {"write_count", writes.at("count")},
          {"write_bytes", writes.at("bytes")},
          {"write_p50", writes.at("p50_ms")},
          {"write_p99", writes.at("p99_ms")},
          {"error_count",
           reads.at("error_count").get<uint64_t>() + writes.at("error_count").get<uint64_t>()},
          {"disk_time", 1000 * sample.at("disk_seconds").get<double>()},
          {"slow_count", sample.at("slow_count")},
          {"delay", sample.at("delay_ms")},
          {"cause", causes.empty() ? ApiJson() : causes.front().at("name")},
          {"slowest",
           sample.at("slow_count") == 0 ? "" : DescribeSlowestRequest(sample.at("slowest"))}};
}

void PrintRows(const ApiJson& response, const char* heading, const ApiJson& rows) {
  fmt::print("From {} to {}. A request over {} is slow. The history {}.\n\n",
             FormatValue(response.at("from")), FormatValue(response.at("to")),
             FormatLatency(response.at("target_latency_ms")),
             response.at("history_start").is_null()
                 ? "is empty"
                 : "starts at " + FormatValue(response.at("history_start")));
  fmt::print("{}", FormatTable(rows, {{heading, "label"},
                                      {"READS", "read_count"},
                                      {"BYTES", "read_bytes", FormatSizeValue},
                                      {"P50", "read_p50", FormatLatency},
                                      {"P99", "read_p99", FormatLatency},
                                      {"WRITES", "write_count"},
                                      {"BYTES", "write_bytes", FormatSizeValue},
                                      {"P50", "write_p50", FormatLatency},
                                      {"P99", "write_p99", FormatLatency},
                                      {"ERRORS", "error_count"},
                                      {"AT DISKS", "disk_time", FormatLatency},
                                      {"SLOW", "slow_count"},
                                      {"DELAY", "delay", FormatLatency},
                                      {"CAUSE", "cause"},
                                      {"SLOWEST", "slowest"}}));
}

void PrintHistory(const ApiJson& response) {
  ApiJson rows = ApiJson::array();
  for (const ApiJson& point : response.at("points")) {
    constexpr size_t kMinuteTextSize = 16;
    rows.push_back(BuildRow(FormatValue(point.at("time")).substr(0, kMinuteTextSize), point));
  }
  rows.push_back(BuildRow("total", response.at("total")));
  PrintRows(response, "TIME (UTC)", rows);
}

void PrintSlowestVolumes(const ApiJson& response) {
  ApiJson rows = ApiJson::array();
  for (const ApiJson& volume : response.at("volumes")) {
    rows.push_back(BuildRow(volume.at("name"), volume));
  }
  PrintRows(response, "NAME", rows);
}

Result<> ShowLatency(const LatencyOptions& options) {
  const bool has_name = !options.name.empty();
  if (has_name ? options.limit.has_value() : options.step.has_value()) {
    return MakeError(ErrorCode::kInvalidArgument, "--step requires NAME, and --limit excludes it");
  }
  std::string target = has_name ? GetVolumeTarget(options.name) + "/latency" : "/v1/latency";
  char separator = '?';
  for (const auto& [key, value] :
       {std::pair("from", options.from),
        {"to", options.to},
        {"step", options.step},
        {"limit", options.limit.transform([](uint32_t limit) { return std::to_string(limit); })}}) {
    if (!value) continue;
    target +=
        fmt::format("{}{}={}", std::exchange(separator, '&'), key, EncodeUrlComponent(*value));
  }
  return options.CallAndPrint({.target = target}, has_name ? PrintHistory : PrintSlowestVolumes);
}

}  // namespace

void AddLatencyCommand(Command volume_group) {
  auto [command, options] = AddClientCommand(
      volume_group, "latency", ShowLatency,
      "Show when and why a volume was slow. Without NAME, list the slowest volumes.");
  command.AddOption("NAME", options.name, "Name of the volume.").RequirePathSegment();
  command
      .AddOption("--from", options.from,
                 "An age such as 24h, or an RFC 3339 time. Default: one hour before --to.")
      .SetValueName("TIME");
  command.AddOption("--to", options.to, "Like --from. Default: now.").SetValueName("TIME");
  command.AddOption("--step", options.step, "Length of a row, such as 1m or 1h.")
      .SetValueName("DURATION");
  command.AddOption("--limit", options.limit, "Maximum number of volumes. Default: 20.")
      .SetValueName("N");
}

}  // namespace spindown
