#include "cli/client_commands.h"
#include "cli/client_options.h"
#include "cli/status_output.h"
#include "cli/table.h"

namespace spindown {
namespace {

std::string FormatRepair(const ApiJson& repair) {
  return fmt::format("{} volumes degraded, {} migrating, {} left to copy",
                     FormatValue(repair.at("degraded_volume_count")),
                     FormatValue(repair.at("migrating_volume_count")),
                     FormatSizeValue(repair.at("remaining_bytes")));
}

void PrintStatus(const ApiJson& status) {
  fmt::print("{}", FormatFields(status, {{"Leader", "leader_url"},
                                         {"Power policy", "policy"},
                                         {"Repair", "repair", FormatRepair}}));
  PrintPowerSummary(status.at("power"));
  fmt::print("\n{}\n",
             FormatTable(status.at("gateways"), {{"GATEWAY", "address"}, {"PID", "pid"}}));
  PrintNodeTable(status);
  fmt::print("\n");
  PrintVolumeTable(status);
}

Result<> ShowStatus(const ClientOptions& options) {
  return options.CallAndPrint({.target = "/v1/status"}, PrintStatus);
}

}  // namespace

void AddStatusCommand(Command root) {
  AddClientCommand(root, "status", ShowStatus, "Show power, gateways, nodes and volumes.");
}

}  // namespace spindown
