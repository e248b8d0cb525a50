#include <fmt/ranges.h>

#include <array>

#include "base/result_macros.h"
#include "base/text.h"
#include "cli/client_commands.h"
#include "cli/client_options.h"
#include "cli/table.h"

namespace spindown {
namespace {

constexpr const char* kSchedulesTarget = "/v1/snapshot-schedules";
constexpr std::array<std::pair<char, uint64_t>, 5> kUnitSeconds = {
    {{'w', 7 * 86400}, {'d', 86400}, {'h', 3600}, {'m', 60}, {'s', 1}}};

struct ScheduleOptions : ClientOptions {
  static constexpr const char* kNameHelp =
      "The schedule. The names of its snapshots start with it.";

  std::string name;
};

struct SetOptions : ScheduleOptions {
  std::string interval;
  std::string offset = "0s";
  std::optional<std::string> spread;
  uint32_t keep_count = 0;
  std::vector<std::string> volume_patterns;
  std::vector<std::string> excluded_patterns;
};

Result<uint64_t> ParseSeconds(std::string_view option, std::string_view text) {
  for (const auto [suffix, unit_seconds] : kUnitSeconds) {
    if (!text.ends_with(suffix)) continue;
    const Result<uint64_t> count = ParseUnsigned(text.substr(0, text.size() - 1));
    if (count && *count <= UINT32_MAX / unit_seconds) return *count * unit_seconds;
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "invalid {} {:?}: expected an integer and one of s, m, h, d and w, such as 90m",
                   option, text);
}

std::string FormatSeconds(const ApiJson& value) {
  const uint64_t seconds = value;
  for (const auto [suffix, unit_seconds] : kUnitSeconds) {
    if (seconds > 0 && seconds % unit_seconds == 0) {
      return fmt::format("{}{}", seconds / unit_seconds, suffix);
    }
  }
  return "0s";
}

void PrintSchedules(const ApiJson& response) {
  fmt::print("{}",
             FormatTable(response.at("schedules"), {{"NAME", "name"},
                                                    {"EVERY", "interval_seconds", FormatSeconds},
                                                    {"OFFSET", "offset_seconds", FormatSeconds},
                                                    {"SPREAD", "spread_seconds", FormatSeconds},
                                                    {"KEEP", "keep_count"},
                                                    {"VOLUMES", "volumes"},
                                                    {"EXCLUDED", "excluded_volumes"},
                                                    {"FAILED", "failed_volume_count"}}));
  for (const ApiJson& schedule : response.at("schedules")) {
    for (const ApiJson& failure : schedule.at("failures")) {
      fmt::print("{} fails for volume {}: {}\n", FormatValue(schedule.at("name")),
                 FormatValue(failure.at("volume")), FormatValue(failure.at("error")));
    }
  }
}

Result<std::string> MakeScheduleTarget(const std::string& name) {
  SPINDOWN_RETURN_IF_ERROR(CheckName("schedule", name));
  return fmt::format("{}/{}", kSchedulesTarget, name);
}

Result<> SetSchedule(const SetOptions& options) {
  ApiRequest request{.method = "PUT"};
  SPINDOWN_ASSIGN_OR_RETURN(request.target, MakeScheduleTarget(options.name));
  ApiJson& body = request.body;
  SPINDOWN_ASSIGN_OR_RETURN(body["interval_seconds"], ParseSeconds("--every", options.interval));
  SPINDOWN_ASSIGN_OR_RETURN(body["offset_seconds"], ParseSeconds("--offset", options.offset));
  if (options.spread) {
    SPINDOWN_ASSIGN_OR_RETURN(body["spread_seconds"], ParseSeconds("--spread", *options.spread));
  }
  body["keep_count"] = options.keep_count;
  if (!options.volume_patterns.empty()) body["volumes"] = options.volume_patterns;
  body["excluded_volumes"] = options.excluded_patterns;
  return options.CallAndPrint(request, PrintSchedules);
}

Result<> ListSchedules(const ClientOptions& options) {
  return options.CallAndPrint({.target = kSchedulesTarget}, PrintSchedules);
}

Result<> DeleteSchedule(const ScheduleOptions& options) {
  ApiRequest request{.method = "DELETE", .is_idempotent = false};
  SPINDOWN_ASSIGN_OR_RETURN(request.target, MakeScheduleTarget(options.name));
  return options.CallAndPrint(request, [&](const ApiJson&) {
    fmt::print("Deleted schedule {}. Its snapshots stay.\n", options.name);
  });
}

}  // namespace

void AddScheduleCommand(Command root) {
  const Command group =
      root.AddSubcommand("schedule", "Take snapshots periodically, and delete the old ones.");
  auto [set, options] =
      AddNamedCommand(group, "set", SetSchedule, "Create a schedule, or replace all its options.");
  set.AddOption("--every", options.interval, "The interval, such as 15m, 6h, 1d or 1w.")
      .SetValueName("DURATION")
      .Require();
  set.AddOption(
         "--keep", options.keep_count,
         "Snapshots to keep of each volume. 0 takes none, and deletes those of the schedule.")
      .Require();
  set.AddOption("--offset", options.offset,
                "Start of the snapshots in each interval. Intervals count from Monday, 00:00 UTC.")
      .SetValueName("DURATION");
  set.AddOption("--spread", options.spread,
                "Time over which the volumes are distributed. Default: the whole interval.")
      .SetValueName("DURATION");
  set.AddOption("--volumes", options.volume_patterns,
                "Names of volumes, with the wildcards * and ?. Default: all, also later ones.")
      .SetValueName("PATTERN");
  set.AddOption("--exclude", options.excluded_patterns, "Names of volumes to omit, as above.")
      .SetValueName("PATTERN");
  AddClientCommand(group, "list", ListSchedules,
                   "List the schedules, and the volumes whose snapshots fail.");
  AddNamedCommand(group, "delete", DeleteSchedule, "Delete a schedule, and keep its snapshots.");
}

}  // namespace spindown
