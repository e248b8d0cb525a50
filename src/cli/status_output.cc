#include "cli/status_output.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "cli/table.h"

namespace spindown {
namespace {

// Returns text such as "3 idle, 9 standby".
std::string FormatCounts(const ApiJson& objects, const char* field) {
  std::map<std::string, int> counts;
  for (const ApiJson& object : objects) ++counts[object.at(field)];
  std::string text;
  for (const auto& [state, count] : counts) {
    text += fmt::format("{}{} {}", text.empty() ? "" : ", ", count, state);
  }
  return text;
}

std::string FormatDiskStates(const ApiJson& disks) { return FormatCounts(disks, "state"); }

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
        std::pair("sources", "from {}"), std::pair("expires_at", "until {}"),
        std::pair("obstacle", "not met: {}")}) {
    const std::string value = FormatValue(cap.at(field));
    if (!value.empty()) parts.push_back(fmt::format(fmt::runtime(format), value));
  }
  return fmt::to_string(fmt::join(parts, ", "));
}

std::string FormatUnmeteredCount(const ApiJson& count) {
  return count == 0 ? "0" : fmt::format("{}, with estimated watts", FormatValue(count));
}

std::string FormatShedReserve(const ApiJson& reserve) {
  return fmt::format("{} machines, {} W, within {} s", FormatValue(reserve.at("machines")),
                     FormatValue(reserve.at("watts")), FormatValue(reserve.at("seconds")));
}

std::string FormatRepair(const ApiJson& repair) {
  std::string text = fmt::format("{} volumes degraded, {} migrating, {} left to copy",
                                 FormatValue(repair.at("degraded_volume_count")),
                                 FormatValue(repair.at("migrating_volume_count")),
                                 FormatSizeValue(repair.at("remaining_bytes")));
  if (repair.at("unplaced_bytes") != 0) {
    text += fmt::format(", no space for {}", FormatSizeValue(repair.at("unplaced_bytes")));
  }
  return text;
}

std::string FormatSingleRackData(const ApiJson& data) {
  if (data.at("volume_count") == 0) return "no data";
  return fmt::format("{} of homes and {} log records of {} volumes",
                     FormatSizeValue(data.at("home_bytes")), FormatValue(data.at("record_count")),
                     FormatValue(data.at("volume_count")));
}

std::string FormatScrub(const ApiJson& scrub) {
  if (scrub.at("period_seconds") == 0) return "disabled";
  const std::string time = FormatValue(scrub.at("oldest_verification"));
  std::string text = time.empty() ? "no verification" : "oldest verification at " + time;
  if (const ApiJson& count = scrub.at("unknown_disk_count"); count != 0) {
    text += fmt::format(", unknown for {} disks", FormatValue(count));
  }
  return text;
}

std::string FormatCapacity(const ApiJson& capacity) {
  const std::string unlisted =
      capacity.at("unlisted_volume_count") == 0
          ? ""
          : fmt::format(" and {} of unlisted data; see `spindown unlisted list`",
                        FormatSizeValue(capacity.at("unlisted_bytes")));
  const ApiJson provisioned = capacity.value("provisioned_bytes", capacity.at("placed_bytes"));
  const std::string thin = provisioned == capacity.at("placed_bytes")
                               ? ""
                               : fmt::format("; {} provisioned", FormatSizeValue(provisioned));
  return fmt::format("{} of {} reserved, including replicas{}{}",
                     FormatSizeValue(capacity.at("placed_bytes")),
                     FormatSizeValue(capacity.at("total_bytes")), unlisted, thin);
}

std::string FormatHeadroom(const ApiJson& capacity) {
  const ApiJson& nodes = capacity.at("unrepairable_nodes");
  const ApiJson& racks = capacity.at("unrepairable_racks");
  return fmt::format("a new volume of {}; {}{}", FormatSizeValue(capacity.at("max_volume_bytes")),
                     nodes.empty() ? "the repair of any one server"
                                   : "not the repair of " + FormatShortList(nodes),
                     racks.empty() ? "" : "; not the repair of rack " + FormatShortList(racks));
}

std::string FormatEtcdHealth(const ApiJson& members) {
  std::vector<std::string> errors;
  for (const ApiJson& member : members) {
    if (member.at("is_healthy") == true) continue;
    errors.push_back(
        fmt::format("{} ({})", FormatValue(member.at("url")), FormatValue(member.at("error"))));
  }
  if (errors.empty()) return fmt::format("{} healthy", members.size());
  return fmt::format("{} of {} unhealthy: {}", errors.size(), members.size(),
                     fmt::join(errors, ", "));
}

std::string FormatFirstExpiry(const ApiJson& certificate) {
  if (certificate.is_null()) return "none";
  return fmt::format("valid until {} ({})", FormatValue(certificate.at("expiry")),
                     FormatValue(certificate.at("host")));
}

std::string FormatBrokenLinks(const ApiJson& links) {
  if (links.empty()) return "none";
  const ApiJson& link = *std::ranges::max_element(
      links, {}, [](const ApiJson& entry) { return entry.at("targets").size(); });
  return fmt::format(
      "{} cannot reach {}{}", FormatValue(link.at("source")), FormatShortList(link.at("targets")),
      links.size() > 1 ? fmt::format("; --json lists {} more sources", links.size() - 1) : "");
}

bool IsNodeUnhealthy(const ApiJson& node) {
  return node.at("power_state") == "failed" || node.at("is_slow") ||
         !node.at("slow_disks").empty() ||
         std::ranges::any_of(node.at("disks"),
                             [](const ApiJson& disk) { return disk.at("state") == "failed"; });
}

bool IsVolumeUnhealthy(const ApiJson& volume) {
  return volume.at("redundancy") < volume.at("replicas") ||
         volume.at("single_rack_home_bytes") != 0 || volume.at("single_rack_record_count") != 0 ||
         !FormatValue(volume.at("blocked_reason")).empty();
}

ApiJson SelectRows(const ApiJson& rows, bool (*is_selected)(const ApiJson& row)) {
  ApiJson selected_rows = ApiJson::array();
  for (const ApiJson& row : rows) {
    if (is_selected(row)) selected_rows.push_back(row);
  }
  return selected_rows;
}

void PrintNodeSection(const ApiJson& status) {
  const ApiJson& nodes = status.at("nodes");
  fmt::print("\n");
  if (nodes.size() <= kMaxStatusRowCount) return PrintNodeTable(status);
  const ApiJson unhealthy_nodes = SelectRows(nodes, IsNodeUnhealthy);
  fmt::print("{} nodes: {}. Unhealthy: {}. `spindown node list` shows all.\n", nodes.size(),
             FormatCounts(nodes, "power_state"), unhealthy_nodes.size());
  if (!unhealthy_nodes.empty()) PrintNodeTable({{"nodes", unhealthy_nodes}});
}

void PrintVolumeSection(const ApiJson& status) {
  const ApiJson& summary = status.at("volume_summary");
  fmt::print("\n");
  if (summary.at("count") <= kMaxStatusRowCount) return PrintVolumeTable(status);
  std::vector<std::string> counts;
  for (const auto& [state, count] : summary.at("state_counts").items()) {
    if (count != 0) counts.push_back(fmt::format("{} {}", count.dump(), state));
  }
  fmt::print("{} volumes: {}. Unhealthy: {}. `spindown volume list` shows all.\n",
             summary.at("count").dump(), fmt::join(counts, ", "),
             summary.at("unhealthy_count").dump());
  const ApiJson unhealthy_volumes = SelectRows(status.at("volumes"), IsVolumeUnhealthy);
  if (!unhealthy_volumes.empty()) PrintVolumeTable({{"volumes", unhealthy_volumes}});
}

}  // namespace

void PrintStatus(const ApiJson& status) {
  fmt::print("{}", FormatFields(status, {{"Leader", "leader_url"},
                                         {"etcd members", "etcd_members", FormatEtcdHealth},
                                         {"Certificates", "certificate", FormatFirstExpiry},
                                         {"Broken links", "broken_links", FormatBrokenLinks},
                                         {"Feature level", "feature_level"},
                                         {"Not upgraded", "outdated_members", FormatShortList},
                                         {"Power policy", "policy"},
                                         {"Capacity", "capacity", FormatCapacity},
                                         {"Space for", "capacity", FormatHeadroom},
                                         {"Repair", "repair", FormatRepair},
                                         {"Scrub", "scrub", FormatScrub},
                                         {"In one rack", "single_rack", FormatSingleRackData}}));
  PrintPowerSummary(status.at("power"));
  fmt::print("\n{}", FormatTable(status.at("gateways"), {{"GATEWAY", "address"}, {"PID", "pid"}}));
  PrintNodeSection(status);
  PrintVolumeSection(status);
}

void PrintNodeTable(const ApiJson& response) {
  fmt::print("{}", FormatTable(response.at("nodes"), {{"NODE", "name"},
                                                      {"STATE", "power_state"},
                                                      {"PID", "pid"},
                                                      {"RACK", "rack"},
                                                      {"WATTS", "watts"},
                                                      {"HOMES", "home_count"},
                                                      {"LOG", "live_log_bytes", FormatSizeValue},
                                                      {"MEMORY", "memory_bytes", FormatSizeValue},
                                                      {"DISKS", "disks", FormatDiskStates},
                                                      {"REASON", "reason"}}));
  for (const ApiJson& node : response.at("nodes")) {
    const std::string error = node.value("bmc_error", "");
    if (!error.empty()) fmt::print("BMC of {}: {}\n", FormatValue(node.at("name")), error);
    if (node.at("is_slow")) {
      fmt::print("{} is slower than its peers, and is avoided.\n", FormatValue(node.at("name")));
    }
    for (const ApiJson& index : node.at("slow_disks")) {
      fmt::print("Disk {} of {} is slower than its peers, and is avoided.\n", FormatValue(index),
                 FormatValue(node.at("name")));
    }
  }
}

void PrintVolumeTable(const ApiJson& response) {
  fmt::print("{}", FormatTable(response.at("volumes"),
                               {{"VOLUME", "name"},
                                {"SIZE", "size_bytes", FormatSizeValue},
                                {"CLASS", "class"},
                                {"STATE", "state"},
                                {"MANAGER", "manager"},
                                {"HOMES", "homes", FormatShortList},
                                {"LOGGERS", "loggers", FormatShortList},
                                {"OFFLOADED", "offloaded_bytes", FormatSizeValue},
                                {"COPIES", "redundancy"},
                                {"IN ONE RACK", "single_rack_home_bytes", FormatSizeValue},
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
                                        {"Unmetered", "unmetered_machines", FormatUnmeteredCount},
                                        {"Cap", "cap", FormatCap},
                                        {"Shed reserve", "shed_reserve", FormatShedReserve},
                                        {"Emergency", "is_emergency"}}));
  const std::string sources = FormatValue(power.at("emergency_sources"));
  if (!sources.empty()) fmt::print("The emergency is held by {}.\n", sources);
}

}  // namespace spindown
