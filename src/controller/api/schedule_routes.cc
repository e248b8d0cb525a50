#include "base/result_macros.h"
#include "controller/api/representations.h"
#include "controller/api/request_reader.h"
#include "controller/api/route.h"

namespace spindown {
namespace {

constexpr size_t kMaxListedFailureCount = 20;

ApiJson DescribeSchedule(const SnapshotScheduler& scheduler, const SnapshotSchedule& schedule) {
  ApiJson failures = ApiJson::array();
  size_t failed_count = 0;
  for (const auto& [id, failure] : scheduler.failures()) {
    if (failure.schedule_name != schedule.name || ++failed_count > kMaxListedFailureCount) continue;
    failures.push_back({{"volume", failure.volume_name}, {"error", failure.message}});
  }
  return {{"name", schedule.name},
          {"interval_seconds", schedule.interval / 1s},
          {"offset_seconds", schedule.offset / 1s},
          {"spread_seconds", schedule.spread / 1s},
          {"keep_count", schedule.keep_count},
          {"volumes", schedule.volume_patterns},
          {"excluded_volumes", schedule.excluded_patterns},
          {"failed_volume_count", failed_count},
          {"failures", std::move(failures)}};
}

Result<ApiJson> ViewSchedules(const Leader& leader, const ApiCall& /*call*/) {
  const SnapshotScheduler& scheduler = leader.snapshot_scheduler();
  ApiJson schedules = ApiJson::array();
  for (const SnapshotSchedule& schedule : scheduler.schedules()) {
    schedules.push_back(DescribeSchedule(scheduler, schedule));
  }
  return ApiJson{{"schedules", std::move(schedules)},
                 {"delay_seconds", ToSeconds(scheduler.GetDelay())}};
}

Result<Future<Result<>>> SetSchedule(Leader& leader, const ApiCall& call) {
  SnapshotSchedule schedule{.name = call.parameters[0]};
  uint32_t interval_seconds = 0;
  uint32_t offset_seconds = 0;
  std::optional<uint32_t> spread_seconds;
  std::optional<std::vector<std::string>> patterns;
  BodyReader reader(call.body);
  reader.ReadRequired("interval_seconds", interval_seconds);
  reader.ReadRequired("keep_count", schedule.keep_count);
  reader.ReadOptional("offset_seconds", offset_seconds);
  reader.ReadOptional("spread_seconds", spread_seconds);
  reader.ReadOptional("volumes", patterns);
  reader.ReadOptional("excluded_volumes", schedule.excluded_patterns);
  SPINDOWN_RETURN_IF_ERROR(reader.Finish());
  schedule.interval = std::chrono::seconds(interval_seconds);
  schedule.offset = std::chrono::seconds(offset_seconds);
  schedule.spread = std::chrono::seconds(spread_seconds.value_or(interval_seconds));
  schedule.volume_patterns = patterns.value_or(std::vector<std::string>{"*"});
  return leader.SetSnapshotSchedule(std::move(schedule));
}

Result<Future<Result<>>> DeleteSchedule(Leader& leader, const ApiCall& call) {
  return leader.DeleteSnapshotSchedule(call.parameters[0]);
}

constexpr auto kRoutes = std::to_array<Route>({
    {"GET", "/v1/snapshot-schedules", ApiRole::kReadOnly, ServeView<ViewSchedules>},
    AcceptBody({"PUT", "/v1/snapshot-schedules/{name}", ApiRole::kAdministrator,
                ServeCommand<SetSchedule, ViewSchedules>}),
    {"DELETE", "/v1/snapshot-schedules/{name}", ApiRole::kAdministrator,
     ServeCommand<DeleteSchedule>},
});

}  // namespace

std::span<const Route> GetScheduleRoutes() { return kRoutes; }

}  // namespace spindown
