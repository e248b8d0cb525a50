#include "deployment/etcd_monitor.h"

#include <spdlog/spdlog.h>

#include "deployment/etcd_maintenance.h"

namespace spindown {
namespace {

constexpr Duration kProbeInterval = 5s;
constexpr Duration kRetryInterval = 1s;
constexpr Duration kMemberListInterval = 1min;
constexpr Duration kMinShrinkInterval = 10s;
constexpr std::string_view kSpaceAlarmError =
    "etcd refuses writes: a database exceeds its quota (NOSPACE)";

// `daemon etcd` names a member after its client address. One that has never started has no
// client URL yet.
Result<> CheckMemberNames(nlohmann::json members) {
  for (nlohmann::json& member : members) {
    if (!member.is_object() || !member["name"].is_string() || member["clientURLs"].empty()) {
      continue;
    }
    const std::string name = member["name"];
    if (member["clientURLs"].dump().contains(fmt::format("://{}\"", name))) continue;
    return MakeError(ErrorCode::kInvalidArgument,
                     "`spindown daemon etcd` does not run the etcd member {:?}, so damage to that "
                     "member alone can lose data; to accept that, pass --allow-unverified-etcd",
                     name);
  }
  return {};
}

}  // namespace

EtcdMonitor::EtcdMonitor(EventLoop& loop, const EtcdOptions& options)
    : clock_(loop.clock()), http_(HttpClient::Create(loop, options.tls)) {
  for (const std::string& url : options.endpoints) health_[url] = "it has not answered yet";
}

Task<> EtcdMonitor::ProbeMembers() {
  TaskScope probes;
  for (const auto& [url, error] : health_) probes.Spawn(ProbePeriodically(url));
  co_await probes.Join();
}

Task<Result<>> EtcdMonitor::RejectUnverifiedMembers() {
  while (true) {
    for (const auto& [url, error] : health_) {
      Result<nlohmann::json> list =
          co_await CallEtcdMethod(*http_, url, "cluster/member/list", nlohmann::json::object());
      if (list) {
        if (Result<> checked = CheckMemberNames((*list)["members"]); !checked) co_return checked;
      }
      co_await clock_.SleepFor(list ? kMemberListInterval : kRetryInterval);
    }
  }
}

Task<> EtcdMonitor::ClearSpaceAlarms() {
  std::vector<std::string> urls;
  urls.reserve(health_.size());
  for (const auto& [url, error] : health_) urls.push_back(url);
  for (;; co_await clock_.SleepFor(kRetryInterval)) {
    for (const auto& [url, error] : health_) {
      if (error != kSpaceAlarmError) continue;
      spdlog::warn("{}; shrinking the databases", error);
      co_await ShrinkEtcdDatabases(*http_, urls);
      const Result<> disarmed = co_await DisarmEtcdSpaceAlarms(*http_, url);
      if (!disarmed) spdlog::warn("{}", disarmed.error().message);
      co_await clock_.SleepFor(kMinShrinkInterval);
    }
  }
}

Task<std::string> EtcdMonitor::FindMemberError(std::string url) {
  const auto response = co_await http_->Send(url, {.target = "/health"}, kEtcdRequestTimeout);
  if (!response) co_return response.error().message;
  if (response->status == 200) co_return "";
  const auto alarms = co_await ListEtcdSpaceAlarms(*http_, url);
  if (!alarms) co_return "it has no quorum";
  if (!alarms->empty()) co_return std::string(kSpaceAlarmError);
  co_return fmt::format("its health check returns {:.200}", response->body);
}

Task<> EtcdMonitor::ProbePeriodically(std::string url) {
  std::string& error = health_[url];
  while (true) {
    error = co_await FindMemberError(url);
    co_await clock_.SleepFor(error.empty() ? kProbeInterval : kRetryInterval);
  }
}

}  // namespace spindown
