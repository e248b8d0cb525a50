#include "controller/telemetry/timeline.h"

#include <algorithm>
#include <numeric>

namespace spindown {
namespace {

constexpr Duration kSampleInterval = 10s;  // Model time.
constexpr size_t kMaxSampleCount = 360;

}  // namespace

std::optional<Duration> EstimatePercentile(const ReadLatencyCounts& counts, double percentile) {
  const uint64_t total = std::accumulate(counts.begin(), counts.end(), uint64_t{0});
  if (total == 0) return std::nullopt;
  double rank = static_cast<double>(total) * percentile / 100;
  Duration lower_bound{};
  for (size_t index = 0; index < kReadLatencyBounds.size(); ++index) {
    const auto count = static_cast<double>(counts[index]);
    const Duration width = kReadLatencyBounds[index] - lower_bound;
    if (rank <= count) return lower_bound + FromSeconds(ToSeconds(width) * rank / count);
    rank -= count;
    lower_bound += width;
  }
  return lower_bound;
}

void Timeline::Update() {
  const ClusterObservation& cluster = cluster_.observation();
  if (cluster.time < next_sample_time_) return;
  next_sample_time_ = cluster.time + kSampleInterval;

  const ReadLatencyCounts totals = cluster_.SumVolumeCounters().read_latency_counts;
  ReadLatencyCounts counts{};
  std::ranges::transform(totals, sampled_counts_, counts.begin(), [](uint64_t now, uint64_t last) {
    return now - std::min(now, last);  // A reordered report can lower a counter.
  });
  sampled_counts_ = totals;

  TimelineSample sample{
      .time = environment_.clock().GetWallTime(),
      .watts = meter_.GetClusterWatts(),
      .powered_count = cluster_.CountPoweredNodes(),
      .cap = limits_.cap().value_or(PowerCap{}),
      .read_latency = EstimatePercentile(counts, environment_.config().policy.target_percentile)};
  for (const auto& [id, node] : cluster.nodes) {
    for (const DiskReport& disk : node.disks) {
      sample.max_log_fill_fraction = std::max(sample.max_log_fill_fraction, disk.log_fill_fraction);
    }
  }
  if (samples_.size() == kMaxSampleCount) samples_.pop_front();
  samples_.push_back(sample);
}

}  // namespace spindown
