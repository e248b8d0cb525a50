#include "controller/membership/metadata_complaints.h"

#include <algorithm>
#include <tuple>

namespace spindown {
namespace {

constexpr Duration kComplaintLifetime = 2s;
constexpr Duration kProbeInterval = 250ms;
// Time for the nodes to notice the end of an outage of the store.
constexpr Duration kMinUptime = 5s;
// A healthy store answers a read within this time.
constexpr Duration kNormalLatency = 50ms;
constexpr int kLatencyFactor = 16;
constexpr Duration kMaxTimeoutExtension = 15s;

}  // namespace

void MetadataComplaints::AddComplaint(NodeId node) {
  complaint_times_[node] = environment_.GetTime();
  if (probes_.empty()) probes_.Spawn(ProbeStore());
}

std::optional<Duration> MetadataComplaints::GetTimeoutExtension() const {
  if (!has_latency_sample_ || store_.GetConfirmedDuration() < kMinUptime) return std::nullopt;
  const size_t running_count = std::ranges::count_if(
      cluster_.nodes(), [](const auto& entry) { return entry.second.is_running(); });
  const size_t complaint_count = complaint_times_.size() - complaint_times_.count(0);
  if (2 * complaint_count > running_count) return kMaxTimeoutExtension;
  const TimePoint now = environment_.GetTime();
  const Duration latency =
      std::max(probe_latency_.GetMaximum(now), now - probe_start_time_.value_or(now));
  return std::clamp(kLatencyFactor * (latency - kNormalLatency), Duration(), kMaxTimeoutExtension);
}

Task<> MetadataComplaints::ProbeStore() {
  while (!complaint_times_.empty()) {
    const TimePoint start_time = probe_start_time_.emplace(environment_.GetTime());
    std::ignore = co_await store_.Get<LeaderRecord>(std::string());
    probe_latency_.AddSample(environment_.GetTime(), environment_.GetTime() - start_time);
    probe_start_time_.reset();
    has_latency_sample_ = true;
    co_await environment_.clock().SleepFor(kProbeInterval);
    std::erase_if(complaint_times_, [&](const auto& entry) {
      return environment_.GetTime() - entry.second >= kComplaintLifetime;
    });
  }
  has_latency_sample_ = false;
}

}  // namespace spindown
