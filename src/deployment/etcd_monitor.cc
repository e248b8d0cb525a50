#include "deployment/etcd_monitor.h"

#include <nlohmann/json.hpp>

namespace spindown {
namespace {

constexpr Duration kProbeTimeout = 5s;
constexpr Duration kProbeInterval = 5s;
constexpr Duration kRetryInterval = 1s;
constexpr Duration kMemberListInterval = 1min;

// `daemon etcd` names a member after its client address. One that has never started has no name.
Result<> CheckMemberNames(nlohmann::json members) {
  for (nlohmann::json& member : members) {
    if (!member.is_object() || !member["name"].is_string()) continue;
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
  for (const std::string& url : options.endpoints) health_[url] = false;
}

Task<> EtcdMonitor::ProbeMembers() {
  TaskScope probes;
  for (const auto& [url, is_healthy] : health_) probes.Spawn(ProbePeriodically(url));
  co_await probes.Join();
}

Task<Result<>> EtcdMonitor::RejectUnverifiedMembers() {
  const HttpRequest request{.method = "POST", .target = "/v3/cluster/member/list", .body = "{}"};
  while (true) {
    for (const auto& [url, is_healthy] : health_) {
      const Result<HttpResponse> response = co_await http_->Send(url, request, kProbeTimeout);
      const auto list = nlohmann::json::parse(response ? response->body : "", nullptr,
                                              /*allow_exceptions=*/false);
      const bool has_members = list.contains("members");
      if (has_members) {
        if (Result<> checked = CheckMemberNames(list["members"]); !checked) co_return checked;
      }
      co_await clock_.SleepFor(has_members ? kMemberListInterval : kRetryInterval);
    }
  }
}

Task<> EtcdMonitor::ProbePeriodically(std::string url) {
  bool& is_healthy = health_[url];
  while (true) {
    const Result<HttpResponse> response =
        co_await http_->Send(url, {.target = "/health"}, kProbeTimeout);
    is_healthy = response && response->status == 200;
    co_await clock_.SleepFor(is_healthy ? kProbeInterval : kRetryInterval);
  }
}

}  // namespace spindown
