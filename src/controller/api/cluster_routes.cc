#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/result_macros.h"
#include "controller/api/alerts.h"
#include "controller/api/capacity.h"
#include "controller/api/metrics.h"
#include "controller/api/representations.h"
#include "controller/api/request_reader.h"
#include "controller/api/route.h"
#include "controller/api/scrub_status.h"
#include "controller/api/volume_metrics.h"
#include "controller/api/volume_scan.h"
#include "controller/api/volume_summary.h"

namespace spindown {
namespace {

constexpr uint64_t kDefaultEventLimit = 100;

// Returns an empty string while most members are healthy.
std::string SummarizeEtcdErrors(const EtcdHealth& health) {
  std::vector<std::string> errors;
  for (const auto& [url, error] : health) {
    if (!error.empty()) errors.push_back(fmt::format("{}: {}", url, error));
  }
  return 2 * errors.size() < health.size() ? "" : fmt::to_string(fmt::join(errors, "; "));
}

Task<Result<HttpResponse>> GetHealth(const ApiCall& call) {
  const Leader* const leader = call.controller.leader();
  co_return MakeApiResponse(
      {{"is_leader", leader != nullptr},
       {"term", leader != nullptr ? leader->store().term() : 0},
       {"is_term_confirmed", leader != nullptr && !leader->MayHaveSuccessor()},
       {"leader_url", call.controller.leader_api_url()},
       {"refusal", call.controller.refusal()},
       {"etcd_error", SummarizeEtcdErrors(call.etcd_health)}});
}

Task<Result<HttpResponse>> GetMetrics(const ApiCall& call) {
  Result<std::string> volume_text;
  if (call.controller.leader() != nullptr) volume_text = co_await FormatVolumeMetrics(call);
  if (!volume_text) co_return ForwardError(volume_text);
  co_return MakeApiResponse(
      "text/plain; version=0.0.4; charset=utf-8",
      FormatMetrics(call.controller.leader(), call.etcd_health, call.certificates) + *volume_text);
}

ApiJson DescribeEtcdMembers(const EtcdHealth& health) {
  ApiJson members = ApiJson::array();
  for (const auto& [url, error] : health) {
    members.push_back({{"url", url}, {"is_healthy", error.empty()}, {"error", error}});
  }
  return members;
}

ApiJson DescribeFirstExpiry(std::span<const CertificateExpiryRecord> certificates) {
  if (certificates.empty()) return nullptr;
  return {{"host", certificates.front().host},
          {"expiry", FormatApiTime(certificates.front().expiry_time)}};
}

ApiJson DescribeGateways(const GatewayRegistry& registry) {
  ApiJson gateways = ApiJson::array();
  for (const auto& [name, gateway] : registry.gateways()) {
    gateways.push_back(
        {{"pid", registry.IsRunning(gateway) ? ApiJson(gateway.identity.process_id) : ApiJson()},
         {"address", gateway.identity.nbd_address},
         {"name", name}});
  }
  return gateways;
}

ApiJson DescribeBrokenLinks(const LinkTable& table) {
  ApiJson links = ApiJson::array();
  for (const auto& [name, report] : table.reports()) {
    links.push_back({{"source", name}, {"targets", report.ListTargets()}});
  }
  return links;
}

ApiJson DescribeVolumeSummary(const VolumeSummary& summary) {
  ApiJson states = ApiJson::object();
  for (size_t index = 0; const std::string_view state : GetEnumNames(VolumeCondition{})) {
    states[std::string(state)] = summary.condition_counts[index++];
  }
  return {{"count", summary.volume_count},
          {"state_counts", std::move(states)},
          {"waiting_count", summary.waiting_count},
          {"unhealthy_count", summary.unhealthy_count},
          {"lost_record_count", summary.lost_record_count},
          {"offloaded_bytes", summary.offloaded_bytes}};
}

ApiJson DescribeScrub(const ScrubStatus& scrub) {
  const std::optional<WallTime> time = scrub.oldest_verified_time;
  return {{"period_seconds", ToSeconds(scrub.period)},
          {"oldest_verification", time ? ApiJson(FormatApiTime(*time)) : ApiJson()},
          {"unknown_disk_count", scrub.unknown_disk_count}};
}

// Without the array of volumes.
ApiJson DescribeStatus(const Leader& leader, const ApiCall& call, const VolumeSummary& summary) {
  const ClusterCapacity capacity = SumCapacity(leader.cluster());
  const SpaceHeadroom headroom = ComputeSpaceHeadroom(
      leader.cluster(), call.summarizer.repair_demands(), leader.environment().config());
  ApiJson unrepairable_nodes = ApiJson::array();
  for (const NodeId id : headroom.unrepairable_nodes) {
    unrepairable_nodes.push_back(FormatNodeName(id));
  }
  // An ordered object copies its members when it grows, so the large one is assigned last.
  ApiJson status = {{"nodes", nullptr},
                    {"gateways", DescribeGateways(leader.gateways())},
                    {"volume_summary", DescribeVolumeSummary(summary)},
                    {"etcd_members", DescribeEtcdMembers(call.etcd_health)},
                    {"certificate", DescribeFirstExpiry(call.certificates)},
                    {"broken_links", DescribeBrokenLinks(leader.links())},
                    {"power", DescribePower(leader)},
                    {"repair",
                     {{"degraded_volume_count", summary.repair.degraded_count},
                      {"migrating_volume_count", summary.repair.migrating_count},
                      {"remaining_bytes", summary.repair.remaining_bytes},
                      {"unplaced_bytes", summary.repair.unplaced_bytes}}},
                    {"scrub", DescribeScrub(GetScrubStatus(leader.view()))},
                    {"single_rack",
                     {{"volume_count", summary.single_rack.volume_count},
                      {"home_bytes", summary.single_rack.home_bytes},
                      {"record_count", summary.single_rack.record_count}}},
                    {"capacity",
                     {{"total_bytes", capacity.total_bytes},
                      {"placed_bytes", capacity.placed_bytes},
                      {"provisioned_bytes", capacity.placed_bytes + capacity.unreserved_bytes},
                      {"overcommit_ratio", leader.environment().config().policy.overcommit_ratio},
                      {"out_of_space_volume_count", leader.reservations().full_volumes().size()},
                      {"max_volume_bytes", headroom.max_volume_bytes},
                      {"unrepairable_nodes", std::move(unrepairable_nodes)},
                      {"unrepairable_racks", headroom.unrepairable_racks},
                      {"repair_reserve_bytes", headroom.repair_reserve_bytes},
                      {"unlisted_bytes", capacity.unlisted_bytes},
                      {"unlisted_volume_count", leader.unlisted().ListVolumes().size()}}},
                    {"policy", leader.planner().policy_name()},
                    {"feature_level", kSupportedFeatureLevel},
                    {"outdated_members", leader.feature_level().ListOutdatedMembers()},
                    {"standby_urls", leader.standbys().ListApiUrls()},
                    {"leader_url", call.controller.api_url()}};
  status["nodes"] = DescribeNodes(leader);
  return status;
}

// Beyond `volume_limit` it lists the urgent volumes, and fills the limit with the oldest others.
Task<Result<HttpResponse>> GetStatus(const ApiCall& call) {
  const auto limit =
      ReadQueryParameter<uint64_t>(call.target, "volume_limit", UINT64_MAX, ParseUnsigned);
  if (!limit) co_return ForwardError(limit);
  if (const Result<> refreshed = co_await AwaitReports(call); !refreshed) {
    co_return ForwardError(refreshed);
  }
  const auto summary = co_await call.summarizer.SummarizeVolumes();
  if (!summary) co_return ForwardError(summary);
  const std::set<VolumeId> urgent_ids = summary->ListUrgentVolumes(*limit);
  uint64_t other_count = *limit - urgent_ids.size();
  JsonArrayText volumes;
  const Result<> scanned = co_await ScanVolumes(
      call.controller, 0, [&](const Leader& leader, const VolumeEntry& volume) {
        if (!urgent_ids.contains(volume.id())) {
          if (other_count == 0) return volumes.size() < *limit;
          --other_count;
        }
        volumes.Append(DescribeVolume(leader, volume));
        return true;
      });
  if (!scanned) co_return ForwardError(scanned);
  co_return std::move(volumes).MakeResponse(
      "volumes", DescribeStatus(*call.controller.leader(), call, *summary));
}

Task<Result<HttpResponse>> GetAlerts(const ApiCall& call) {
  const auto summary = co_await call.summarizer.SummarizeVolumes();
  if (!summary) co_return ForwardError(summary);
  ApiJson alerts = ApiJson::array();
  for (const Alert& alert :
       ListAlerts(*call.controller.leader(), call.etcd_health, call.certificates,
                  summary->ListUrgentVolumes(VolumeSummary::kMaxListedCount))) {
    alerts.push_back({{"name", alert.name},
                      {"severity", alert.is_critical ? "critical" : "warning"},
                      {"summary", alert.summary},
                      {"details", alert.details}});
  }
  co_return MakeApiResponse(ApiJson{{"alerts", std::move(alerts)}});
}

// Without `after`, returns the newest events.
Result<ApiJson> ViewEvents(const Leader& leader, const ApiCall& call) {
  const std::deque<Event>& log = leader.events();
  SPINDOWN_ASSIGN_OR_RETURN(
      const uint64_t limit,
      ReadQueryParameter(call.target, "limit", kDefaultEventLimit, ParseUnsigned));
  const uint64_t newest = log.back().sequence;
  SPINDOWN_ASSIGN_OR_RETURN(
      const uint64_t after,
      ReadQueryParameter(call.target, "after", newest - std::min(newest, limit), ParseUnsigned));
  ApiJson events = ApiJson::array();
  for (auto event = std::ranges::upper_bound(log, after, {}, &Event::sequence);
       event != log.end() && events.size() < limit; ++event) {
    events.push_back(DescribeEvent(*event));
  }
  return ApiJson{{"events", std::move(events)}};
}

Result<ApiJson> ViewTimeline(const Leader& leader, const ApiCall& /*call*/) {
  const auto to_milliseconds = [](Duration duration) {
    return ApiJson(ToSeconds(duration) * 1000);
  };
  ApiJson samples = ApiJson::array();
  for (const TimelineSample& sample : leader.timeline().samples()) {
    samples.push_back({{"time", FormatApiTime(sample.time)},
                       {"watts", sample.watts},
                       {"max_watts", ToNullable(sample.cap.max_watts)},
                       {"powered_machines", sample.powered_count},
                       {"max_machines", ToNullable(sample.cap.max_machine_count)},
                       {"read_latency_ms",
                        sample.read_latency ? to_milliseconds(*sample.read_latency) : ApiJson()},
                       {"log_fill_fraction", sample.max_log_fill_fraction}});
  }
  const PolicyConfig& policy = leader.environment().config().policy;
  return ApiJson{{"target_percentile", policy.target_percentile},
                 {"target_latency_ms", to_milliseconds(policy.target_latency)},
                 {"samples", std::move(samples)}};
}

Result<Future<Result<>>> SetPolicy(Leader& leader, const ApiCall& call) {
  std::string name;
  BodyReader reader(call.body);
  reader.ReadRequired("name", name);
  SPINDOWN_RETURN_IF_ERROR(reader.Finish());
  return leader.SetPolicy(name);
}

Result<ApiJson> ViewPolicy(const Leader& leader, const ApiCall& /*call*/) {
  return ApiJson{{"name", leader.planner().policy_name()}};
}

using enum ApiRole;

constexpr auto kRoutes = std::to_array<Route>({
    {"GET", "/v1/health", kAnonymous, GetHealth, /*is_served_by_standby=*/true},
    {"GET", "/metrics", kReadOnly, GetMetrics, /*is_served_by_standby=*/true},
    {"GET", "/v1/status", kReadOnly, GetStatus},
    {"GET", "/v1/alerts", kReadOnly, GetAlerts},
    {"GET", "/v1/events", kReadOnly, ServeView<ViewEvents>},
    {"GET", "/v1/timeline", kReadOnly, ServeView<ViewTimeline>},
    {"GET", "/v1/policy", kReadOnly, ServeView<ViewPolicy>},
    AcceptBody({"PUT", "/v1/policy", kAdministrator, ServeCommand<SetPolicy, ViewPolicy>}),
});

}  // namespace

std::span<const Route> GetClusterRoutes() { return kRoutes; }

}  // namespace spindown
