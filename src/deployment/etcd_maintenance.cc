#include "deployment/etcd_maintenance.h"

#include <spdlog/spdlog.h>

namespace spindown {
namespace {

using nlohmann::json;

constexpr Duration kShrinkTimeout = 5min;

}  // namespace

Task<Result<json>> CallEtcdMethod(HttpClient& http, std::string url, std::string method, json body,
                                  Duration timeout) {
  HttpRequest request{.method = "POST", .target = "/v3/" + method, .body = body.dump()};
  request.headers[kEtcdUnverifiedHeader] = "true";
  const Result<HttpResponse> response = co_await http.Send(url, std::move(request), timeout);
  if (!response) co_return ForwardError(response);
  json parsed = json::parse(response->body, nullptr, /*allow_exceptions=*/false);
  if (response->status == 200 && parsed.is_object()) co_return parsed;
  const bool is_full = response->body.contains("database space exceeded");
  co_return MakeError(is_full ? ErrorCode::kNoSpace : ErrorCode::kUnavailable,
                      "{} at {} failed: {}", method, url, response->body);
}

Task<Result<std::vector<json>>> ListEtcdSpaceAlarms(HttpClient& http, std::string url) {
  Result<json> list = co_await CallEtcdMethod(http, url, "maintenance/alarm", {{"action", "GET"}});
  if (!list) co_return ForwardError(list);
  std::vector<json> alarms;
  for (json& alarm : (*list)["alarms"]) {
    if (alarm["alarm"] == "NOSPACE") alarms.push_back(alarm);
  }
  co_return alarms;
}

Task<Result<>> DisarmEtcdSpaceAlarms(HttpClient& http, std::string url) {
  Result<std::vector<json>> alarms = co_await ListEtcdSpaceAlarms(http, url);
  if (!alarms) co_return ForwardError(alarms);
  for (json& alarm : *alarms) {
    alarm["action"] = "DEACTIVATE";
    const Result<json> disarmed = co_await CallEtcdMethod(http, url, "maintenance/alarm", alarm);
    if (!disarmed) co_return ForwardError(disarmed);
  }
  co_return {};
}

Task<> ShrinkEtcdDatabases(HttpClient& http, std::vector<std::string> urls) {
  for (const std::string& url : urls) {
    Result<json> result = co_await CallEtcdMethod(http, url, "kv/range", {{"key", "AA=="}});
    if (result) {
      // It fails if another member has already compacted this revision, but still waits for that.
      const json compaction = {{"revision", (*result)["header"]["revision"]}, {"physical", true}};
      std::ignore = co_await CallEtcdMethod(http, url, "kv/compaction", compaction, kShrinkTimeout);
      result = co_await CallEtcdMethod(http, url, "maintenance/defragment", json::object(),
                                       kShrinkTimeout);
    }
    if (!result) spdlog::warn("cannot shrink the etcd database: {}", result.error().message);
  }
}

}  // namespace spindown
