#include <cstdio>

#include "base/config/policy_config.h"
#include "base/result_macros.h"
#include "base/text.h"
#include "cli/blocking_session.h"
#include "cli/client_commands.h"
#include "cli/client_options.h"
#include "cli/power_request.h"
#include "cli/status_output.h"
#include "cli/table.h"
#include "deployment/power_commands.h"
#include "deployment/unknown_outcome.h"
#include "runtime/posix/detached_call.h"

namespace spindown {
namespace {

struct CapOptions : PowerRequestOptions {
  CapArguments cap;
  std::string shed_share;
};

struct RestoreOptions : PowerRequestOptions {
  std::string only_limit;
};

struct EmergencyOptions : PowerRequestOptions {
  double deadline_seconds = 0;
  std::string renewal_mode = "background";
};

struct ReportOptions : ClientOptions {
  std::string first_date;
  std::optional<std::string> label_key;
  std::string last_date;
  bool should_print_csv = false;
};

struct PolicyOptions : ClientOptions {
  std::string name;
};

void PrintCapOutcome(const ApiJson& outcome) {
  fmt::print("{}", FormatFields(outcome, {{"Machine cap", "max_machines"},
                                          {"Watt cap", "max_watts"},
                                          {"Powered before", "powered_before"},
                                          {"Powered after", "powered_after"},
                                          {"Watts before", "watts_before"},
                                          {"Watts after", "watts_after"},
                                          {"Seconds", "seconds"},
                                          {"Nodes off", "powered_off_nodes"},
                                          {"Volumes asleep", "slept_volumes"}}));
}

Result<> ApplyCap(const CapOptions& options, const CapArguments& arguments) {
  SPINDOWN_ASSIGN_OR_RETURN(const ApiJson outcome,
                            options.Call(MakeCapRequest(options.MakeOrigin(), arguments)));
  if (arguments.is_dry_run) fmt::print(stderr, "Dry run: this plan was not applied.\n");
  options.Print(outcome, PrintCapOutcome);
  if (outcome.at("is_met") == true) return {};
  return MakeError(ErrorCode::kConflict, "the cap cannot be met: {}",
                   FormatValue(outcome.at("obstacle")));
}

Result<> ShedPower(const CapOptions& options) {
  std::string_view digits = options.shed_share;
  if (digits.ends_with('%')) digits.remove_suffix(1);
  const Result<double> percent = ParseNumber(digits);
  if (!percent || *percent <= 0 || *percent > 100) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "'{}' is not a percentage above 0 and up to 100, such as 30%",
                     options.shed_share);
  }
  if (*percent < 1 && !options.shed_share.ends_with('%')) {
    return MakeError(ErrorCode::kInvalidArgument, "'{0}' is ambiguous; write {0}% or {1:g}%",
                     options.shed_share, 100 * *percent);
  }
  CapArguments arguments = options.cap;
  arguments.shed_percent = *percent;
  return ApplyCap(options, arguments);
}

Result<> CapPower(const CapOptions& options) {
  if (!options.cap.max_machines && !options.cap.max_watts) {
    return MakeError(ErrorCode::kInvalidArgument, "--machines or --watts is required");
  }
  return ApplyCap(options, options.cap);
}

Result<> RestorePower(const RestoreOptions& options) {
  const auto restore = [&](ApiSession& session) {
    return RunPowerRestore(
        session, options.MakeOrigin(),
        {.is_for_all_sources = !options.HasNamedSource(), .only_limit = options.only_limit});
  };
  SPINDOWN_ASSIGN_OR_RETURN(const ApiJson power, RunInSession<ApiJson>(options, restore));
  options.Print(power, PrintPowerSummary);
  return {};
}

void PrintEmergencyOutcome(const ApiJson& outcome) {
  fmt::print("{}", FormatFields(outcome, {{"Shut down", "is_complete"},
                                          {"Seconds", "seconds"},
                                          {"Sealed in logs", "offloaded_bytes", FormatSizeValue}}));
}

Result<> DeclareEmergency(const EmergencyOptions& options) {
  const PowerOrigin origin = options.MakeOrigin();
  const TimePoint start_time = std::chrono::steady_clock::now();
  const auto declare = [&](ApiSession& session) {
    return RunPowerEmergency(session, origin, options.deadline_seconds);
  };
  const auto renew = [&] {
    return RunInSession(options, [&](ApiSession& session) {
      return RunEmergencyRenewals(session, origin, options.deadline_seconds, start_time);
    });
  };
  const Result<ApiJson> outcome = RunInSession<ApiJson>(options, declare);
  // A leader that never replied may have shut servers down without storing the emergency.
  if (!outcome && !IsOutcomeUnknown(outcome)) return ForwardError(outcome);
  if (outcome) options.Print(*outcome, PrintEmergencyOutcome);
  std::fflush(stdout);
  if (options.renewal_mode == "foreground") SPINDOWN_RETURN_IF_ERROR(renew());
  if (options.renewal_mode == "background") SPINDOWN_RETURN_IF_ERROR(RunDetached(renew));
  if (!outcome) return ForwardError(outcome);
  if (outcome->at("is_complete") == true) return {};
  return MakeError(ErrorCode::kTimeout, "the shutdown is incomplete: {}",
                   FormatValue(outcome->at("obstacle")));
}

std::string FormatEnergy(const ApiJson& kwh) {
  return kwh.is_null() ? "" : fmt::format("{:.4f}", kwh.get<double>());
}

std::string FormatEnergyTable(const char* heading, const ApiJson& rows) {
  return FormatTable(rows, {{heading, "name"},
                            {"KWH", "kwh", FormatEnergy},
                            {"ESTIMATED BASELINE KWH", "estimated_baseline_kwh", FormatEnergy},
                            {"ESTIMATED SAVING %", "estimated_saving_percent"}});
}

std::string FormatCauseTable(const ApiJson& report) {
  const bool is_estimated = report.value("are_causes_estimated", false);
  return FormatTable(report.value("causes", ApiJson::array()),
                     {{"DISK ENERGY BY CAUSE", "name"},
                      {is_estimated ? "ESTIMATED KWH" : "KWH", "kwh", FormatEnergy},
                      {"SHARE %", "share_percent"},
                      {"MEANING", "description"}});
}

void PrintEnergyReport(const ApiJson& report) {
  fmt::print("Energy from {} to {}\n\n{}\n{}\n{}\n{}\n{}\n", FormatValue(report.at("from")),
             FormatValue(report.at("to")),
             FormatEnergyTable("TOTAL", ApiJson::array({report.at("cluster"), report.at("disks")})),
             FormatCauseTable(report), FormatEnergyTable("SERVER", report.at("servers")),
             FormatEnergyTable("VOLUME", report.at("volumes")),
             FormatValue(report.at("baseline_note")));
  for (const ApiJson& server : report.at("servers")) {
    const double hours = server.at("unmetered_hours");
    if (hours < 0.005) continue;
    fmt::print("{} had no power reading for {:.2f} h.\n", FormatValue(server.at("name")), hours);
  }
}

void PrintLabelReport(const ApiJson& report) {
  const auto format_kwh = [](const ApiJson& kwh) {
    return kwh.is_null() ? "-" : fmt::format("{:.4f}", kwh.get<double>());
  };
  fmt::print("Energy from {} to {}, and the present volumes\n\n{}", FormatValue(report.at("from")),
             FormatValue(report.at("to")),
             FormatTable(report.at("labels"), {{"VALUE", "name"},
                                               {"DISK KWH", "kwh", format_kwh},
                                               {"TOTAL KWH", "total_kwh", format_kwh},
                                               {"VOLUMES", "volume_count"},
                                               {"SIZE", "size_bytes", FormatSizeValue},
                                               {"USED", "used_bytes", FormatSizeValue}}));
}

Result<> ReportEnergy(const ReportOptions& options) {
  std::string target = "/v1/power/report?format=";
  target += options.should_print_csv ? "csv" : "json";
  if (!options.first_date.empty()) target += "&from=" + EncodeUrlComponent(options.first_date);
  if (!options.last_date.empty()) target += "&to=" + EncodeUrlComponent(options.last_date);
  if (options.label_key) target += "&volumes=false&label=" + EncodeUrlComponent(*options.label_key);
  if (!options.should_print_csv) {
    return options.CallAndPrint({.target = target},
                                options.label_key ? PrintLabelReport : PrintEnergyReport);
  }
  if (options.should_print_json) {
    return MakeError(ErrorCode::kInvalidArgument, "--csv excludes --json");
  }
  SPINDOWN_ASSIGN_OR_RETURN(const auto client, options.Connect());
  SPINDOWN_ASSIGN_OR_RETURN(const std::string csv, client->CallForText({.target = target}));
  fmt::print("{}", csv);
  return {};
}

Result<> SetPolicy(const PolicyOptions& options) {
  return options.CallAndPrint(MakePolicyRequest(options.name), [&](const ApiJson&) {
    fmt::print("The power policy is {}.\n", options.name);
  });
}

ClientCommand<CapOptions> AddCapCommand(Command group, const std::string& name,
                                        Result<> (*action)(const CapOptions&),
                                        const std::string& help) {
  auto [command, options] = AddClientCommand(group, name, action, help);
  options.AddSourceOption(command);
  command.AddOption("--expires-in", options.cap.expiry_seconds, "Remove the cap after this time.")
      .SetValueName("SECONDS");
  command.AddFlag("--soft", options.cap.is_soft, "Exceed the cap rather than delay a request.");
  command.AddFlag("--dry-run", options.cap.is_dry_run, "Print the plan and change nothing.");
  return {command, options};
}

}  // namespace

void AddPowerCommand(Command root) {
  const Command group = root.AddSubcommand("power", "Cap power, set the policy, report energy.");
  auto shed = AddCapCommand(group, "shed", ShedPower,
                            "Power off a share of the powered servers, and hold that cap.");
  shed.command.AddOption("PERCENT", shed.options.shed_share, "Such as 30%; rounds up.").Require();

  auto cap = AddCapCommand(group, "cap", CapPower, "Limit the powered servers or their watts.");
  cap.command.AddOption("--machines", cap.options.cap.max_machines, "Most powered servers.");
  cap.command.AddOption("--watts", cap.options.cap.max_watts, "Most watts of all servers.");

  auto restore =
      AddClientCommand(group, "restore", RestorePower,
                       "End the cap and the emergency of one source, or by default of all.");
  restore.options.AddSourceOption(restore.command,
                                  "every source, or the host name and $UPSNAME if that is set");
  restore.command
      .AddOption("--only", restore.options.only_limit, "End this limit, and keep the other.")
      .SetValueName("LIMIT")
      .RequireChoice({"cap", "emergency"});

  auto emergency = AddClientCommand(
      group, "emergency", DeclareEmergency,
      "Stop writes, seal the logs and power off every server that has a usable BMC.");
  emergency.options.AddSourceOption(emergency.command);
  emergency.command
      .AddOption("--deadline", emergency.options.deadline_seconds, "Time until power is lost.")
      .SetValueName("SECONDS")
      .Require();
  emergency.command
      .AddOption("--renewal", emergency.options.renewal_mode,
                 "After the shutdown, renew the emergency until it ends: in a detached process, in "
                 "this one, or not at all, so that it expires after the hold time.")
      .SetValueName("MODE")
      .RequireChoice({"background", "foreground", "none"});

  auto report = AddClientCommand(group, "report", ReportEnergy,
                                 "Show energy and the estimated saving by server and by volume.");
  report.command
      .AddOption("--from", report.options.first_date,
                 "First day, in UTC. Default: 29 days before the last.")
      .SetValueName("YYYY-MM-DD");
  report.command.AddOption("--to", report.options.last_date, "Last day, in UTC. Default: today.")
      .SetValueName("YYYY-MM-DD");
  report.command
      .AddOption("--by-label", report.options.label_key,
                 "Sum energy and usage by the value of this label.")
      .SetValueName("KEY");
  report.command.AddFlag("--csv", report.options.should_print_csv, "Print CSV.");

  auto policy = AddClientCommand(group, "policy", SetPolicy, "Change the power policy online.");
  policy.command.AddOption("NAME", policy.options.name, "Power policy.")
      .RequireChoice({kPolicyNames.begin(), kPolicyNames.end()})
      .Require();
}

}  // namespace spindown
