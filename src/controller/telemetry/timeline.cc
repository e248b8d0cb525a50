#include "controller/telemetry/timeline.h"

#include <algorithm>
#include <numeric>

namespace spindown {
namespace {

constexpr Duration kSampleInterval = 10s;  // Model time.
constexpr size_t kMaxSampleCount = 360;

// A reordered report can lower a counter.
uint64_t GetIncrease(uint64_t current, uint64_t previous) {
  return current - std::min(current, previous);
}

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

ReadCounts Timeline::CountRecentReads(Duration period) const {
  if (samples_.empty()) return {};
  const size_t age = std::min<size_t>(period / kSampleInterval, samples_.size() - 1);
  const ReadCounts first = samples_[samples_.size() - 1 - age].total_reads;
  const ReadCounts last = samples_.back().total_reads;
  return {GetIncrease(last.read_count, first.read_count),
          GetIncrease(last.slow_read_count, first.slow_read_count)};
}

uint64_t Timeline::CountDailySpinUps(const NodeEntry& node, uint32_t disk_index) const {
  const auto counts = hourly_spin_up_counts_.find({node.id(), disk_index});
  if (counts == hourly_spin_up_counts_.end() || !node.reading ||
      disk_index >= node.reading->disks.size()) {
    return 0;
  }
  return GetIncrease(node.reading->disks[disk_index].spin_up_count, counts->second.front());
}

void Timeline::SampleSpinUps() {
  for (const auto& [id, node] : cluster_.nodes()) {
    if (!node.reading) continue;
    for (uint32_t index = 0; const DiskMeterReading& disk : node.reading->disks) {
      std::vector<uint64_t>& counts = hourly_spin_up_counts_[{id, index++}];
      if (counts.size() == 24) counts.erase(counts.begin());
      counts.push_back(disk.spin_up_count);
    }
  }
}

void Timeline::UpdateBaseline() {
  const auto& volumes = cluster_.observation().volumes;
  if (samples_.empty()) {
    for (const auto& [id, volume] : volumes) unreported_volumes_.insert(id);
  }
  for (const auto& [id, volume] : volumes) {
    if (volume.report->epoch != 0 && unreported_volumes_.erase(id) > 0) {
      AddCounters(GetCounters(volume.report), baseline_);
    }
  }
}

void Timeline::Update() {
  const ClusterObservation& cluster = cluster_.observation();
  if (cluster.time < next_sample_time_) return;
  next_sample_time_ = cluster.time + kSampleInterval;
  if (cluster.time >= next_spin_up_sample_time_) {
    next_spin_up_sample_time_ = cluster.time + 1h;
    SampleSpinUps();
  }

  UpdateBaseline();
  const VolumeReport sum = cluster_.SumVolumeCounters();
  ReadLatencyCounts totals{};
  std::ranges::transform(sum.read_latency_counts, baseline_.read_latency_counts, totals.begin(),
                         GetIncrease);
  ReadLatencyCounts counts{};
  std::ranges::transform(totals, sampled_counts_, counts.begin(), GetIncrease);
  sampled_counts_ = totals;

  TimelineSample sample{
      .time = environment_.clock().GetWallTime(),
      .watts = meter_.GetClusterWatts(),
      .powered_count = cluster_.CountPoweredNodes(),
      .cap = limits_.cap().value_or(PowerCap{}),
      .read_latency = EstimatePercentile(counts, environment_.config().policy.target_percentile),
      .total_reads = {
          GetIncrease(sum.counters.read_count, baseline_.counters.read_count),
          GetIncrease(sum.counters.slow_read_count, baseline_.counters.slow_read_count)}};
  for (const auto& [id, node] : cluster.nodes) {
    for (const DiskReport& disk : node.disks) {
      sample.max_log_fill_fraction = std::max(sample.max_log_fill_fraction, disk.log_fill_fraction);
    }
  }
  if (samples_.size() == kMaxSampleCount) samples_.pop_front();
  samples_.push_back(sample);
}

}  // namespace spindown
