#include "deployment/etcd_monitor.h"

namespace spindown {
namespace {

constexpr Duration kProbeTimeout = 5s;
constexpr Duration kProbeInterval = 5s;
constexpr Duration kRetryInterval = 1s;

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
