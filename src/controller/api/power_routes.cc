#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/time/civil_time.h>

#include <algorithm>
#include <chrono>

#include "base/result_macros.h"
#include "base/text.h"
#include "controller/api/representations.h"
#include "controller/api/request_reader.h"
#include "controller/api/route.h"
#include "controller/volumes/volume_labels.h"

namespace spindown {
namespace {

using Day = EnergyLedger::Day;

constexpr absl::CivilDay kUnixEpochDay(1970, 1, 1);
constexpr std::chrono::days kDefaultReportLength{30};
constexpr double kJoulesPerKilowattHour = 3.6e6;
constexpr const char* kBaselineNote =
    "The baseline is an estimate of the same period with every server on and every disk spinning. "
    "A volume's energy is its share, by placed bytes, of its disks' energy. "
    "Time without a power reading has no saving, and energy that was never metered has no value.";

struct ReportQuery {
  Day first_day;
  Day last_day;
  bool is_csv = false;
  bool omits_volumes = false;
  std::string label_key;
};

Result<Day> ParseDay(std::string_view text) {
  absl::CivilDay day;
  if (!absl::ParseCivilTime(std::string(text), &day) || day < kUnixEpochDay || day.year() > 9999) {
    return MakeError(ErrorCode::kInvalidArgument, "expected YYYY-MM-DD from 1970, not {:?}", text);
  }
  return Day(std::chrono::days(day - kUnixEpochDay));
}

std::string FormatDay(Day day) {
  return absl::FormatCivilTime(kUnixEpochDay + day.time_since_epoch().count());
}

Result<std::string> ParseLabelKey(std::string_view text) {
  std::vector<VolumeLabel> labels;
  SPINDOWN_RETURN_IF_ERROR(ApplyLabelChanges({{std::string(text), ""}}, labels));
  return std::string(text);
}

Result<ReportQuery> ParseReportQuery(const HttpTarget& target, WallTime now) {
  ReportQuery query;
  const Day today = std::chrono::floor<std::chrono::days>(now);
  SPINDOWN_ASSIGN_OR_RETURN(query.last_day, ReadQueryParameter(target, "to", today, ParseDay));
  const Day default_first_day = query.last_day - kDefaultReportLength + std::chrono::days(1);
  SPINDOWN_ASSIGN_OR_RETURN(query.first_day,
                            ReadQueryParameter(target, "from", default_first_day, ParseDay));
  SPINDOWN_ASSIGN_OR_RETURN(query.is_csv, ReadQuerySwitch(target, "format", "json", "csv"));
  SPINDOWN_ASSIGN_OR_RETURN(query.omits_volumes,
                            ReadQuerySwitch(target, "volumes", "true", "false"));
  SPINDOWN_ASSIGN_OR_RETURN(query.label_key,
                            ReadQueryParameter(target, "label", std::string(), ParseLabelKey));
  if (query.first_day <= query.last_day) return query;
  return MakeError(ErrorCode::kInvalidArgument, "the first day, {}, is after the last day, {}",
                   FormatDay(query.first_day), FormatDay(query.last_day));
}

ApiJson DescribeEnergy(const std::string& name, const Energy& energy) {
  ApiJson row = {{"name", name},
                 {"kwh", nullptr},
                 {"estimated_baseline_kwh", nullptr},
                 {"estimated_saving_percent", nullptr}};
  if (energy.baseline_joules <= 0) return row;
  row["kwh"] = energy.joules / kJoulesPerKilowattHour;
  row["estimated_baseline_kwh"] = energy.baseline_joules / kJoulesPerKilowattHour;
  row["estimated_saving_percent"] = 100 * (1 - (energy.joules / energy.baseline_joules));
  return row;
}

ApiJson DescribeServerEnergy(const std::string& name, const Energy& energy) {
  ApiJson row = DescribeEnergy(name, energy);
  row["unmetered_hours"] = energy.unmetered_seconds / ToSeconds(1h);
  return row;
}

// The rows add up to the metered and the estimated energy of the disks. The largest comes first.
ApiJson DescribeCauses(const EnergyReport& report) {
  constexpr double kRoundingErrorShare = 1e-9;
  const double total_joules = report.disks.joules + report.estimated_disk_joules;
  std::vector<ApiJson> rows;
  const auto add_row = [&](std::string_view name, std::string_view description, double joules) {
    if (joules <= kRoundingErrorShare * total_joules) return;
    rows.push_back({{"name", name},
                    {"kwh", joules / kJoulesPerKilowattHour},
                    {"share_percent", 100 * joules / total_joules},
                    {"description", description}});
  };
  double unknown_joules = total_joules;
  for (const auto& [name, joules] : report.cause_joules) {
    const Result<EnergyCause> cause = ParseEnum<EnergyCause>(name);
    if (!cause) continue;
    add_row(name, DescribeCause(*cause), joules);
    unknown_joules -= joules;
  }
  add_row("unknown", "drawn while no controller recorded causes", unknown_joules);
  std::ranges::stable_sort(rows, std::greater(),
                           [](const ApiJson& row) { return row.at("kwh").get<double>(); });
  return rows;
}

// Returns the kWh of whole servers for each joule of the volumes' disks. The chassis and the empty
// disks are thus divided in proportion to the disk energy.
double ComputeServerFactor(const EnergyReport& report) {
  double server_joules = 0;
  double volume_joules = 0;
  for (const auto& [node, energy] : report.servers) server_joules += energy.joules;
  for (const auto& [id, volume] : report.volumes) volume_joules += volume.energy.joules;
  return volume_joules > 0 ? server_joules / volume_joules / kJoulesPerKilowattHour : 0;
}

ApiJson DescribeSharedEnergy(const std::string& name, const Energy& energy, double server_factor) {
  ApiJson row = DescribeEnergy(name, energy);
  row["total_kwh"] =
      energy.baseline_joules > 0 ? ApiJson(energy.joules * server_factor) : ApiJson();
  return row;
}

// By value. The row of the volumes without the label has an empty name.
ApiJson DescribeLabelEnergies(const ClusterState& cluster, const EnergyReport& report,
                              std::string_view key) {
  struct Sum {
    Energy energy;
    uint64_t volume_count = 0;
    uint64_t size = 0;
    uint64_t used_size = 0;
  };
  std::map<std::string, Sum> sums;
  for (const auto& [id, volume] : report.volumes) {
    Sum& sum = sums[std::string(volume.FindLabel(key).value_or(""))];
    sum.energy.Add(volume.energy);
    const VolumeEntry* const entry = cluster.FindVolume(id);
    if (entry == nullptr) continue;
    ++sum.volume_count;
    sum.size += entry->record().size;
    sum.used_size += entry->observation.report->allocated_size;
  }
  const double server_factor = ComputeServerFactor(report);
  ApiJson rows = ApiJson::array();
  for (const auto& [value, sum] : sums) {
    rows.push_back(DescribeSharedEnergy(value, sum.energy, server_factor));
    rows.back()["volume_count"] = sum.volume_count;
    rows.back()["size_bytes"] = sum.size;
    rows.back()["used_bytes"] = sum.used_size;
  }
  return rows;
}

// By name. Of the volumes that have had one name, the existing one is last.
ApiJson DescribeVolumeEnergies(const EnergyReport& report) {
  std::vector<const VolumeEnergy*> volumes;
  volumes.reserve(report.volumes.size());
  for (const auto& [id, volume] : report.volumes) volumes.push_back(&volume);
  std::ranges::stable_sort(volumes, {}, [](const VolumeEnergy* volume) {
    return std::pair(std::string_view(volume->name), !volume->is_deleted);
  });
  const double server_factor = ComputeServerFactor(report);
  ApiJson rows = ApiJson::array();
  for (const VolumeEnergy* const volume : volumes) {
    rows.push_back(DescribeSharedEnergy(volume->name, volume->energy, server_factor));
    rows.back()["is_deleted"] = volume->is_deleted;
  }
  return rows;
}

ApiJson DescribeReport(const ClusterState& state, const ReportQuery& query,
                       const EnergyReport& report) {
  Energy cluster;
  ApiJson servers = ApiJson::array();
  for (const auto& [node, energy] : report.servers) {
    cluster.Add(energy);
    servers.push_back(DescribeServerEnergy(FormatNodeName(node), energy));
  }
  return {
      {"from", FormatDay(query.first_day)},
      {"to", FormatDay(query.last_day)},
      {"baseline_note", kBaselineNote},
      {"cluster", DescribeServerEnergy("cluster", cluster)},
      {"disks", DescribeEnergy("disks", report.disks)},
      {"causes", DescribeCauses(report)},
      {"are_causes_estimated", report.estimated_disk_joules > 0},
      {"servers", std::move(servers)},
      {"volumes", query.omits_volumes ? ApiJson::array() : DescribeVolumeEnergies(report)},
      {"labels", query.label_key.empty() ? ApiJson::array()
                                         : DescribeLabelEnergies(state, report, query.label_key)}};
}

std::string FormatLabelCsv(const ApiJson& report) {
  std::string csv = "value,kwh,total_kwh,volume_count,size_bytes,used_bytes\n";
  for (const ApiJson& row : report["labels"]) {
    const auto get_kwh = [&](const char* field) {
      return row[field].is_null() ? 0 : row[field].get<double>();
    };
    csv += fmt::format("\"{}\",{:.6f},{:.6f},{},{},{}\n",
                       absl::StrReplaceAll(row["name"].get<std::string>(), {{"\"", "\"\""}}),
                       get_kwh("kwh"), get_kwh("total_kwh"), row["volume_count"].dump(),
                       row["size_bytes"].dump(), row["used_bytes"].dump());
  }
  return csv;
}

// Names contain no character that needs quoting.
std::string FormatCsv(const ApiJson& report) {
  std::string csv = "kind,name,kwh,estimated_baseline_kwh,estimated_saving_percent\n";
  const auto append_row = [&](std::string_view kind, const ApiJson& energy) {
    const auto format_field = [&](const char* field, int precision) {
      const ApiJson value = energy.value(field, ApiJson());
      return value.is_null() ? "" : fmt::format("{:.{}f}", value.get<double>(), precision);
    };
    csv += fmt::format("{},{},{},{},{}\n", kind, energy["name"].get<std::string>(),
                       format_field("kwh", 6), format_field("estimated_baseline_kwh", 6),
                       format_field("estimated_saving_percent", 1));
  };
  append_row("total", report["cluster"]);
  append_row("total", report["disks"]);
  for (const ApiJson& cause : report["causes"]) append_row("cause", cause);
  for (const ApiJson& server : report["servers"]) append_row("server", server);
  for (const ApiJson& volume : report["volumes"]) append_row("volume", volume);
  return csv;
}

Task<Result<HttpResponse>> GetReport(const ApiCall& call) {
  Leader& leader = *call.controller.leader();
  const Result<ReportQuery> query =
      ParseReportQuery(call.target, leader.environment().clock().GetWallTime());
  if (!query) co_return ForwardError(query);
  const Result<EnergyReport> report = co_await leader.BuildEnergyReport(
      query->first_day, query->last_day, !query->omits_volumes || !query->label_key.empty());
  if (!report) co_return ForwardError(report);
  const Result<Leader*> current_leader = call.GetLeader();
  if (!current_leader) co_return ForwardError(current_leader);
  const ApiJson body = DescribeReport((*current_leader)->cluster(), *query, *report);
  if (!query->is_csv) co_return MakeApiResponse(body);
  co_return MakeApiResponse("text/csv",
                            query->label_key.empty() ? FormatCsv(body) : FormatLabelCsv(body));
}

Result<ApiJson> ViewPower(const Leader& leader, const ApiCall& /*call*/) {
  return DescribePower(leader);
}

ApiJson DescribeCapOutcome(const Leader& leader, const CapOutcome& outcome) {
  ApiJson slept_volumes = ApiJson::array();
  const auto& volumes = leader.observation().volumes;
  for (const VolumeId id : outcome.slept_volumes) {
    if (volumes.contains(id)) slept_volumes.push_back(volumes.at(id).record->name);
  }
  return {{"is_met", outcome.obstacle.empty()},
          {"obstacle", outcome.obstacle},
          {"max_machines", ToNullable(outcome.cap.max_machine_count)},
          {"max_watts", ToNullable(outcome.cap.max_watts)},
          {"powered_before", outcome.powered_before},
          {"powered_after", outcome.powered_after},
          {"watts_before", outcome.watts_before},
          {"watts_after", outcome.watts_after},
          {"seconds", ToSeconds(outcome.elapsed)},
          {"powered_off_nodes", DescribeNodeNames(outcome.powered_off_nodes)},
          {"slept_volumes", std::move(slept_volumes)}};
}

Result<std::string> ParseLabel(std::string_view text) {
  constexpr size_t kMaxLabelSize = 200;
  if (!text.empty() && text.size() <= kMaxLabelSize &&
      std::ranges::all_of(text, absl::ascii_isprint)) {
    return std::string(text);
  }
  return MakeError(ErrorCode::kInvalidArgument, "expected 1 to {} printable ASCII characters",
                   kMaxLabelSize);
}

Result<PowerOrigin> ParseOrigin(const HttpTarget& target) {
  PowerOrigin origin;
  for (const auto& [name, value] :
       {std::pair("source", &origin.source), std::pair("host", &origin.host),
        std::pair("boot_id", &origin.boot_id)}) {
    SPINDOWN_ASSIGN_OR_RETURN(*value, ReadQueryParameter(target, name, std::string(), ParseLabel));
  }
  SPINDOWN_ASSIGN_OR_RETURN(origin.monotonic_ns,
                            ReadQueryParameter(target, "monotonic_ns", uint64_t{0}, ParseUnsigned));
  return origin;
}

Result<Future<Result<>>> RestorePower(Leader& leader, const ApiCall& call, RestoreRequest request) {
  SPINDOWN_ASSIGN_OR_RETURN(request.origin, ParseOrigin(call.target));
  SPINDOWN_ASSIGN_OR_RETURN(const bool is_for_all,
                            ReadQuerySwitch(call.target, "scope", "source", "all"));
  request.is_for_all_sources = is_for_all || request.origin.source.empty();
  return leader.RestorePower(std::move(request));
}

Task<Result<HttpResponse>> SetCap(const ApiCall& call) {
  const Result<PowerOrigin> origin = ParseOrigin(call.target);
  if (!origin) co_return ForwardError(origin);
  CapRequest request{.origin = *origin};
  BodyReader reader(call.body);
  reader.ReadOptional("shed_percent", request.shed_percent);
  reader.ReadOptional("max_machines", request.cap.max_machine_count);
  reader.ReadOptional("max_watts", request.cap.max_watts);
  reader.ReadOptional("soft", request.cap.is_soft);
  reader.ReadOptional("expires_in_seconds", request.expires_after);
  reader.ReadOptional("dry_run", request.is_dry_run);
  if (const Result<> valid = reader.Finish(); !valid) co_return ForwardError(valid);
  const Result<CapOutcome> outcome = co_await call.controller.leader()->SetCap(request);
  if (!outcome) co_return ForwardError(outcome);
  const Result<Leader*> leader = call.GetLeader();
  if (!leader) co_return ForwardError(leader);
  co_return MakeApiResponse(DescribeCapOutcome(**leader, *outcome));
}

Result<Future<Result<>>> ClearCap(Leader& leader, const ApiCall& call) {
  return RestorePower(leader, call, {.should_end_emergency = false});
}

Result<Future<Result<>>> EndEmergency(Leader& leader, const ApiCall& call) {
  return RestorePower(leader, call, {.should_clear_cap = false});
}

Result<HttpResponse> RenderShutdown(const Result<ShutdownOutcome>& outcome) {
  if (!outcome) return ForwardError(outcome);
  return MakeApiResponse({{"is_complete", outcome->obstacle.empty()},
                          {"obstacle", outcome->obstacle},
                          {"seconds", ToSeconds(outcome->elapsed)},
                          {"offloaded_bytes", outcome->offloaded_bytes}});
}

Task<Result<HttpResponse>> StartEmergency(const ApiCall& call) {
  const Result<PowerOrigin> origin = ParseOrigin(call.target);
  if (!origin) co_return ForwardError(origin);
  Duration deadline{};
  BodyReader reader(call.body);
  reader.ReadRequired("deadline_seconds", deadline);
  if (const Result<> valid = reader.Finish(); !valid) co_return ForwardError(valid);
  co_return RenderShutdown(co_await call.controller.leader()->StartEmergency(deadline, *origin));
}

Task<Result<HttpResponse>> RenewEmergency(const ApiCall& call) {
  const Result<PowerOrigin> origin = ParseOrigin(call.target);
  if (!origin) co_return ForwardError(origin);
  if (origin->boot_id.empty()) {
    co_return MakeError(ErrorCode::kInvalidArgument, "a renewal needs the query parameter boot_id");
  }
  Duration deadline{};
  Duration age{};
  BodyReader reader(call.body);
  reader.ReadRequired("deadline_seconds", deadline);
  reader.ReadRequired("age_seconds", age);
  if (const Result<> valid = reader.Finish(); !valid) co_return ForwardError(valid);
  const Result<> renewed = call.controller.leader()->RenewEmergency(deadline, age, *origin);
  if (!renewed) co_return ForwardError(renewed);
  co_return RenderView(call, ViewNothing);
}

Task<Result<HttpResponse>> QuiesceCluster(const ApiCall& call) {
  co_return RenderShutdown(co_await call.controller.leader()->Quiesce());
}

using enum ApiRole;

constexpr auto kRoutes = std::to_array<Route>({
    {"GET", "/v1/power", kReadOnly, ServeCommand<RefreshReports, ViewPower>},
    AcceptBody({"PUT", "/v1/power/cap", kPower, SetCap}),
    {"DELETE", "/v1/power/cap", kPower, ServeCommand<ClearCap, ViewPower>},
    AcceptBody({"POST", "/v1/power/emergency", kPower, StartEmergency}),
    AcceptBody({"PUT", "/v1/power/emergency", kPower, RenewEmergency}),
    {"DELETE", "/v1/power/emergency", kPower, ServeCommand<EndEmergency, ViewPower>},
    {"GET", "/v1/power/report", kReadOnly, GetReport},
    {"POST", "/v1/cluster/quiesce", kAdministrator, QuiesceCluster},
});

}  // namespace

std::span<const Route> GetPowerRoutes() { return kRoutes; }

}  // namespace spindown
