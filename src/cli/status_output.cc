#include "cli/status_output.h"

#include <fmt/format.h>

#include <map>

#include "cli/table.h"

namespace spindown {
namespace {

std::string FormatDiskStates(const ApiJson& disks) {
  std::map<std::string, int> counts;
  for (const ApiJson& disk : disks) ++counts[disk.at("state")];
  std::string text;
  for (const auto& [state, count] : counts) {
    text += fmt::format("{}{} {}", text.empty() ? "" : ", ", count, state);
  }
  return text;
}

std::string FormatShortList(const ApiJson& names) {
  constexpr size_t kMaxNameCount = 4;
  if (names.size() <= kMaxNameCount) return FormatValue(names);
  const ApiJson first_names(names.begin(), names.begin() + kMaxNameCount);
  return fmt::format("{}+{}", FormatValue(first_names), names.size() - kMaxNameCount);
}

std::string FormatCap(const ApiJson& cap) {
  std::vector<std::string> parts = {cap.at("soft") == true ? "soft" : "hard"};
  for (const auto& [field, format] :
       {std::pair("max_machines", "{} machines"), std::pair("max_watts", "{} W"),
        std::pair("expires_at", "until {}"), std::pair("obstacle", "not met: {}")}) {
    const std::string value = FormatValue(cap.at(field));
    if (!value.empty()) parts.push_back(fmt::format(fmt::runtime(format), value));
  }
  return fmt::to_string(fmt::join(parts, ", "));
}

std::string FormatShedReserve(const ApiJson& reserve) {
  return fmt::format("{} machines, {} W, within {} s", FormatValue(reserve.at("machines")),
                     FormatValue(reserve.at("watts")), FormatValue(reserve.at("seconds")));
}

}  // namespace

void PrintNodeTable(const ApiJson& response) {
  fmt::print("{}", FormatTable(response.at("nodes"), {{"NODE", "name"},
                                                      {"STATE", "power_state"},
                                                      {"PID", "pid"},
                                                      {"RACK", "rack"},
                                                      {"WATTS", "watts"},
                                                      {"HOMES", "home_count"},
                                                      {"LOG", "live_log_bytes", FormatSizeValue},
                                                      {"DISKS", "disks", FormatDiskStates},
                                                      {"REASON", "reason"}}));
}

void PrintVolumeTable(const ApiJson& response) {
  fmt::print("{}",
             FormatTable(response.at("volumes"), {{"VOLUME", "name"},
                                                  {"SIZE", "size_bytes", FormatSizeValue},
                                                  {"CLASS", "class"},
                                                  {"STATE", "state"},
                                                  {"MANAGER", "manager"},
                                                  {"HOMES", "homes", FormatShortList},
                                                  {"LOGGERS", "loggers", FormatShortList},
                                                  {"OFFLOADED", "offloaded_bytes", FormatSizeValue},
                                                  {"COPIES", "redundancy"},
                                                  {"TO COPY", "repair_bytes", FormatSizeValue},
                                                  {"WAITS FOR", "blocked_reason"}}));
}

void PrintEventTable(const ApiJson& response) {
  fmt::print("{}", FormatTable(response.at("events"), {{"EVENT", "sequence"},
                                                       {"TIME", "time"},
                                                       {"TYPE", "type"},
                                                       {"SUBJECT", "subject"},
                                                       {"REASON", "reason"}}));
}

void PrintPowerSummary(const ApiJson& power) {
  fmt::print("{}", FormatFields(power, {{"Watts", "watts"},
                                        {"Machines", "machine_count"},
                                        {"Powered", "powered_machines"},
                                        {"Cap", "cap", FormatCap},
                                        {"Shed reserve", "shed_reserve", FormatShedReserve},
                                        {"Emergency", "is_emergency"}}));
}

}  // namespace spindown
