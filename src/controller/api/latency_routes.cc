#include <absl/time/time.h>

#include <algorithm>
#include <ranges>

#include "base/result_macros.h"
#include "controller/api/request_reader.h"
#include "controller/api/route.h"
#include "controller/api/volume_scan.h"
#include "controller/history/latency_history.h"
#include "controller/state/time_slicer.h"
#include "controller/volumes/volume_wait.h"

namespace spindown {
namespace {

constexpr Duration kQueryTimeout = 25s;
constexpr int64_t kDefaultMinuteCount = 60;
constexpr int64_t kMaxDefaultStepCount = 288;
constexpr int64_t kMaxStepCount = 1440;
constexpr uint64_t kDefaultVolumeLimit = 20;
constexpr uint64_t kMaxVolumeLimit = 500;

// Accepts a duration such as "90m" or "2h". Rounds up.
Result<int64_t> ParseMinuteCount(std::string_view text) {
  absl::Duration duration;
  if (!absl::ParseDuration(std::string(text), &duration) || duration <= absl::ZeroDuration() ||
      duration > absl::Hours(24 * 366)) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "expected a positive duration such as 5m or 24h, not {:?}", text);
  }
  return absl::ToInt64Minutes(absl::Ceil(duration, absl::Minutes(1)));
}

// Accepts an RFC 3339 time, or the duration since then.
Result<int64_t> ParseMinute(std::string_view text, int64_t current_minute) {
  if (const Result<int64_t> age = ParseMinuteCount(text)) return current_minute - *age;
  absl::Time time;
  if (absl::ParseTime(absl::RFC3339_full, std::string(text), &time, nullptr) &&
      time >= absl::UnixEpoch() && time < absl::FromUnixSeconds(UINT32_MAX)) {
    return absl::ToUnixSeconds(time) / 60;
  }
  return MakeError(ErrorCode::kInvalidArgument,
                   "expected a time such as 2027-01-10T14:30:00Z or an age such as 2h, not {:?}",
                   text);
}

std::string FormatMinute(int64_t minute) { return FormatApiTime(WallTime(minute * 1min)); }

// The period includes the minutes of both `from` and `to`. The result has one step.
Result<QuerySamplesRequest> ParsePeriod(const ApiCall& call) {
  if (call.history == nullptr) {
    return MakeError(ErrorCode::kUnavailable, "this controller has no latency history");
  }
  const int64_t now = call.history->GetCurrentMinute();
  const auto parse = [now](std::string_view text) { return ParseMinute(text, now); };
  SPINDOWN_ASSIGN_OR_RETURN(const int64_t last, ReadQueryParameter(call.target, "to", now, parse));
  SPINDOWN_ASSIGN_OR_RETURN(
      const int64_t first,
      ReadQueryParameter(call.target, "from", std::max<int64_t>(last - kDefaultMinuteCount, 0),
                         parse));
  if (first > last) {
    return MakeError(ErrorCode::kInvalidArgument, "from={} is after to={}", FormatMinute(first),
                     FormatMinute(last));
  }
  return QuerySamplesRequest{first, last + 1, last + 1 - first};
}

Result<QuerySamplesRequest> ParseVolumeQuery(const ApiCall& call) {
  SPINDOWN_ASSIGN_OR_RETURN(
      const VolumeEntry* const volume,
      FindVolumeByName(call.controller.leader()->cluster(), call.parameters[0]));
  SPINDOWN_ASSIGN_OR_RETURN(QuerySamplesRequest query, ParsePeriod(call));
  const int64_t length = query.end_minute - 1 - query.start_minute;
  const int64_t default_step =
      std::max<int64_t>((length + kMaxDefaultStepCount - 1) / kMaxDefaultStepCount, 1);
  SPINDOWN_ASSIGN_OR_RETURN(
      query.step_minutes, ReadQueryParameter(call.target, "step", default_step, ParseMinuteCount));
  if (length / query.step_minutes > kMaxStepCount) {
    return MakeError(ErrorCode::kInvalidArgument,
                     "step={}m divides the period into more than {} steps", query.step_minutes,
                     kMaxStepCount);
  }
  query.volumes = {volume->id()};
  return query;
}

double ToMilliseconds(uint64_t microseconds) { return static_cast<double>(microseconds) / 1000; }

ApiJson DescribeOperation(const OperationSample& operation) {
  const uint64_t count = operation.latencies.CountSamples();
  const auto describe = [&](Duration latency) {
    return count == 0 ? ApiJson() : ApiJson(ToMilliseconds(latency / 1us));
  };
  return {{"count", count},
          {"bytes", operation.size},
          {"error_count", operation.error_count},
          {"mean_ms", describe(operation.latencies.GetMean())},
          {"p50_ms", describe(operation.GetPercentile(50))},
          {"p99_ms", describe(operation.GetPercentile(99))},
          {"p999_ms", describe(operation.GetPercentile(99.9))},
          {"max_ms", describe(operation.GetPercentile(100))}};
}

ApiJson DescribeSlowestRequest(const SlowestRequest& request) {
  if (request.microseconds == 0) return nullptr;
  const bool has_disk = request.disk.node != 0;
  return {{"end_time", FormatApiTime(request.end_time)},
          {"operation", request.is_write ? "write" : "read"},
          {"latency_ms", ToMilliseconds(request.microseconds)},
          {"cause", FormatEnum(request.cause)},
          {"node", has_disk ? ApiJson(FormatNodeName(request.disk.node)) : ApiJson()},
          {"disk", has_disk ? ApiJson(request.disk.index) : ApiJson()}};
}

// Appends the fields of `sample` to `object`.
ApiJson DescribeSample(VolumeSample sample, ApiJson object = ApiJson::object()) {
  std::ranges::sort(sample.causes, std::greater(), &CauseSample::delay_microseconds);
  ApiJson causes = ApiJson::array();
  uint64_t slow_count = 0;
  uint64_t stall_count = 0;
  for (const CauseSample& cause : sample.causes) {
    causes.push_back({{"name", FormatEnum(cause.cause)},
                      {"slow_count", cause.request_count},
                      {"delay_ms", ToMilliseconds(cause.delay_microseconds)}});
    slow_count += cause.request_count;
    if (cause.cause == DelayCause::kSpinUp) stall_count = cause.request_count;
  }
  object["reads"] = DescribeOperation(sample.reads);
  object["writes"] = DescribeOperation(sample.writes);
  object["disk_read_count"] = sample.disk_read_count;
  object["disk_seconds"] = ToMilliseconds(sample.disk_microseconds) / 1000;
  object["slow_count"] = slow_count;
  object["stalled_read_count"] = stall_count;
  object["delay_ms"] = ToMilliseconds(sample.SumDelayMicroseconds());
  object["causes"] = std::move(causes);
  object["slowest"] = DescribeSlowestRequest(sample.slowest);
  return object;
}

ApiJson DescribePeriod(const Leader& leader, const QuerySamplesRequest& query,
                       const HistoryResult& result) {
  return {{"from", FormatMinute(query.start_minute)},
          {"to", FormatMinute(query.end_minute)},
          {"history_start",
           result.oldest_minute ? ApiJson(FormatMinute(*result.oldest_minute)) : ApiJson()},
          {"target_latency_ms",
           ToMilliseconds(leader.environment().config().policy.target_latency / 1us)}};
}

Task<Result<HttpResponse>> GetVolumeLatency(const ApiCall& call) {
  constexpr size_t kSlicePointCount = 128;
  const Result<QuerySamplesRequest> query = ParseVolumeQuery(call);
  if (!query) co_return ForwardError(query);
  Clock& clock = call.controller.leader()->environment().clock();
  Result<HistoryResult> result = co_await call.history->QueryCopies(*query, kQueryTimeout);
  if (!result) co_return ForwardError(result);
  VolumeSample total;
  JsonArrayText points;
  for (const auto& [minute, sample] : result->volumes[query->volumes[0]]) {
    total.Add(sample);
    points.Append(DescribeSample(sample, {{"time", FormatMinute(minute)}}));
    if (points.size() % kSlicePointCount == 0) co_await TimeSlicer(clock).Yield();
  }
  const Result<Leader*> leader = call.GetLeader();
  if (!leader) co_return ForwardError(leader);
  ApiJson body = DescribePeriod(**leader, *query, *result);
  body["name"] = call.parameters[0];
  body["step_seconds"] = 60 * query->step_minutes;
  body["total"] = DescribeSample(total);
  co_return std::move(points).MakeResponse("points", body);
}

Task<Result<HttpResponse>> ListSlowestVolumes(const ApiCall& call) {
  Result<QuerySamplesRequest> query = ParsePeriod(call);
  if (!query) co_return ForwardError(query);
  const auto limit = ReadQueryParameter(call.target, "limit", kDefaultVolumeLimit, ParseUnsigned);
  if (!limit) co_return ForwardError(limit);
  if (*limit == 0 || *limit > kMaxVolumeLimit) {
    co_return MakeError(ErrorCode::kInvalidArgument, "limit={} is not from 1 to {}", *limit,
                        kMaxVolumeLimit);
  }
  query->slowest_count = *limit;
  const Result<HistoryResult> result = co_await call.history->QueryCopies(*query, kQueryTimeout);
  if (!result) co_return ForwardError(result);
  const Result<Leader*> leader = call.GetLeader();
  if (!leader) co_return ForwardError(leader);

  std::vector<std::pair<const VolumeEntry*, const VolumeSample*>> rows;
  for (const auto& [id, points] : result->volumes) {
    const VolumeEntry* const volume = (*leader)->cluster().FindVolume(id);
    if (volume != nullptr) rows.emplace_back(volume, &points.begin()->second);
  }
  std::ranges::stable_sort(rows, std::greater(),
                           [](const auto& row) { return GetSlownessRank(*row.second); });
  JsonArrayText volumes;
  for (const auto& [volume, sample] : rows | std::views::take(*limit)) {
    volumes.Append(DescribeSample(*sample, {{"name", volume->record().name}}));
  }
  co_return std::move(volumes).MakeResponse("volumes", DescribePeriod(**leader, *query, *result));
}

constexpr auto kRoutes = std::to_array<Route>({
    {"GET", "/v1/latency", ApiRole::kReadOnly, ListSlowestVolumes},
    {"GET", "/v1/volumes/{name}/latency", ApiRole::kReadOnly, GetVolumeLatency},
});

}  // namespace

std::span<const Route> GetLatencyRoutes() { return kRoutes; }

}  // namespace spindown
