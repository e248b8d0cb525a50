#include "simulator/flow/latency_sampler.h"

#include <nlohmann/json.hpp>

#include <algorithm>

#include "base/histogram.h"
#include "simulator/flow/thread_team.h"

namespace spindown::flow {
namespace {

using Json = nlohmann::ordered_json;

// A histogram counts in this many parts of a read, because a sample can stand for less than one.
constexpr uint64_t kPartsPerRead = 1000;

Json GetMilliseconds(const LatencyHistogram& latencies, double percentile) {
  if (latencies.count() == 0) return nullptr;
  return std::round(ToSeconds(latencies.GetPercentile(percentile)) * 1e4) / 10;
}

}  // namespace

void LatencySampler::AddStep(Duration start_time, std::span<const FlowDisk> disks,
                             uint64_t read_count, uint64_t stalled_count) {
  hours_.resize((start_time / 1h) + 1);
  Hour& hour = hours_.back();
  hour.read_count += read_count;
  hour.stalled_count += stalled_count;
  std::vector<uint64_t> cumulative_counts;
  cumulative_counts.reserve(disks.size());
  uint64_t count = 0;
  for (const FlowDisk& disk : disks) {
    count += disk.unstalled_read_count();
    cumulative_counts.push_back(count);
  }
  if (count == 0) return;
  hour.disk_read_count += count;
  hour.windows.resize(window_count_);
  // Each window is a reservoir of one read.
  for (LatencyWindow& window : hour.windows) {
    const uint64_t read_index = random_.DrawBelow(hour.disk_read_count);
    if (read_index >= count) continue;
    const auto position = std::ranges::upper_bound(cumulative_counts, read_index);
    window = disks[position - cumulative_counts.begin()].last_window();
  }
}

Json LatencySampler::BuildReport() {
  if (window_count_ == 0) return Json::object();
  const uint64_t first_seed = random_();
  // To the manager, and from there to the disk's node.
  const Duration round_trip = config_.network.round_trip;
  const Duration spin_up_time = ResolveDiskProfile(config_.disk).spin_up_time;
  ThreadTeam threads(window_count_);
  LatencyHistogram total;
  Json hourly_percentiles = Json::array();
  size_t total_window_count = 0;
  for (const Hour& hour : hours_) {
    std::vector<std::vector<Duration>> samples(hour.windows.size());
    threads.RunLoop(samples.size(), 1, [&](size_t index, size_t /*thread_index*/) {
      samples[index] =
          RunLatencyWindow(config_, hour.windows[index], first_seed + total_window_count + index);
    });
    total_window_count += samples.size();
    // The reads behind a stalled one can be disk reads too.
    const uint64_t unstalled_count = hour.read_count - hour.stalled_count;
    const uint64_t disk_read_count = std::min(hour.disk_read_count, unstalled_count);
    LatencyHistogram latencies;
    latencies.Record(round_trip, kPartsPerRead * (unstalled_count - disk_read_count));
    latencies.Record(spin_up_time, kPartsPerRead * hour.stalled_count);
    for (const std::vector<Duration>& window : samples) {
      const uint64_t weight = kPartsPerRead * disk_read_count / samples.size() / window.size();
      for (const Duration latency : window) latencies.Record((2 * round_trip) + latency, weight);
    }
    hourly_percentiles.push_back(GetMilliseconds(latencies, 99));
    total.Merge(latencies);
  }
  return {{"read_p99_ms", GetMilliseconds(total, 99)},
          {"hourly_read_p99_ms", std::move(hourly_percentiles)},
          {"latency_window_count", total_window_count}};
}

}  // namespace spindown::flow
