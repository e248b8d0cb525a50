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
  co_return MakeApiResponse(
      "text/plain; version=0.0.4; charset=utf-8",
      FormatMetrics(call.controller.leader(), call.etcd_health, call.certificates));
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

ApiJson SummarizeRepairs(const ApiJson& volumes) {
  uint32_t degraded_count = 0;
  uint32_t migrating_count = 0;
  uint64_t remaining_bytes = 0;
  uint64_t unplaced_bytes = 0;
  for (const ApiJson& volume : volumes) {
    if (volume.at("redundancy") < volume.at("replicas")) ++degraded_count;
    if (volume.at("is_migrating") == true) ++migrating_count;
    remaining_bytes += volume.at("repair_bytes").get<uint64_t>();
    unplaced_bytes += volume.at("unplaced_bytes").get<uint64_t>();
  }
  return {{"degraded_volume_count", degraded_count},
          {"migrating_volume_count", migrating_count},
          {"remaining_bytes", remaining_bytes},
          {"unplaced_bytes", unplaced_bytes}};
}

ApiJson SummarizeSingleRackData(const ApiJson& volumes) {
  uint32_t volume_count = 0;
  uint64_t home_bytes = 0;
  uint64_t record_count = 0;
  for (const ApiJson& volume : volumes) {
    const uint64_t volume_home_bytes = volume.at("single_rack_home_bytes");
    const uint64_t volume_record_count = volume.at("single_rack_record_count");
    if (volume_home_bytes > 0 || volume_record_count > 0) ++volume_count;
    home_bytes += volume_home_bytes;
    record_count += volume_record_count;
  }
  return {
      {"volume_count", volume_count}, {"home_bytes", home_bytes}, {"record_count", record_count}};
}

ApiJson DescribeScrub(const ScrubStatus& scrub) {
  const std::optional<WallTime> time = scrub.oldest_verified_time;
  return {{"period_seconds", ToSeconds(scrub.period)},
          {"oldest_verification", time ? ApiJson(FormatApiTime(*time)) : ApiJson()},
          {"unknown_disk_count", scrub.unknown_disk_count}};
}

Result<ApiJson> ViewStatus(const Leader& leader, const ApiCall& call) {
  const ClusterCapacity capacity = SumCapacity(leader.cluster());
  const SpaceHeadroom headroom =
      ComputeSpaceHeadroom(leader.cluster(), leader.environment().config().disk.extent_size);
  ApiJson unrepairable_nodes = ApiJson::array();
  for (const NodeId id : headroom.unrepairable_nodes) {
    unrepairable_nodes.push_back(FormatNodeName(id));
  }
  // An ordered object copies its members when it grows, so the large ones are assigned last.
  ApiJson status = {{"nodes", nullptr},
                    {"gateways", DescribeGateways(leader.gateways())},
                    {"volumes", nullptr},
                    {"etcd_members", DescribeEtcdMembers(call.etcd_health)},
                    {"certificate", DescribeFirstExpiry(call.certificates)},
                    {"broken_links", DescribeBrokenLinks(leader.links())},
                    {"power", DescribePower(leader)},
                    {"repair", nullptr},
                    {"scrub", DescribeScrub(GetScrubStatus(leader.view()))},
                    {"single_rack", nullptr},
                    {"capacity",
                     {{"total_bytes", capacity.total_bytes},
                      {"placed_bytes", capacity.placed_bytes},
                      {"max_volume_bytes", headroom.max_volume_bytes},
                      {"unrepairable_nodes", std::move(unrepairable_nodes)},
                      {"unlisted_bytes", capacity.unlisted_bytes},
                      {"unlisted_volume_count", leader.unlisted().ListVolumes().size()}}},
                    {"policy", leader.planner().policy_name()},
                    {"feature_level", kSupportedFeatureLevel},
                    {"outdated_members", leader.feature_level().ListOutdatedMembers()},
                    {"standby_urls", leader.standbys().ListApiUrls()},
                    {"leader_url", call.controller.api_url()}};
  status["nodes"] = DescribeNodes(leader);
  status["volumes"] = DescribeVolumes(leader);
  status["repair"] = SummarizeRepairs(status["volumes"]);
  status["single_rack"] = SummarizeSingleRackData(status["volumes"]);
  return status;
}

Result<ApiJson> ViewAlerts(const Leader& leader, const ApiCall& call) {
  ApiJson alerts = ApiJson::array();
  for (const Alert& alert : ListAlerts(leader, call.etcd_health, call.certificates)) {
    alerts.push_back({{"name", alert.name},
                      {"severity", alert.is_critical ? "critical" : "warning"},
                      {"summary", alert.summary},
                      {"details", alert.details}});
  }
  return ApiJson{{"alerts", std::move(alerts)}};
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
    {"GET", "/v1/status", kReadOnly, ServeCommand<RefreshReports, ViewStatus>},
    {"GET", "/v1/alerts", kReadOnly, ServeView<ViewAlerts>},
    {"GET", "/v1/events", kReadOnly, ServeView<ViewEvents>},
    {"GET", "/v1/timeline", kReadOnly, ServeView<ViewTimeline>},
    {"GET", "/v1/policy", kReadOnly, ServeView<ViewPolicy>},
    AcceptBody({"PUT", "/v1/policy", kAdministrator, ServeCommand<SetPolicy, ViewPolicy>}),
});

}  // namespace

std::span<const Route> GetClusterRoutes() { return kRoutes; }

}  // namespace spindown
