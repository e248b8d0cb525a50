#pragma once

#include <deque>
#include <map>
#include <optional>

#include "controller/power/power_meter.h"
#include "controller/state/cluster_state.h"
#include "controller/state/leader_environment.h"
#include "controller/state/power_limits.h"

namespace spindown {

using ReadLatencyCounts = decltype(VolumeReport::read_latency_counts);

// Interpolates linearly within a bucket. Unset if there are no reads.
std::optional<Duration> EstimatePercentile(const ReadLatencyCounts& counts, double percentile);

struct TimelineSample {
  WallTime time;
  double watts = 0;
  uint32_t powered_count = 0;
  PowerCap cap;
  // At policy.target_percentile, of the reads since the previous sample.
  std::optional<Duration> read_latency;
  double max_log_fill_fraction = 0;
};

// The last hour of this term, for the dashboard.
class Timeline {
 public:
  Timeline(const LeaderEnvironment& environment, const ClusterState& cluster,
           const PowerLimits& limits, const PowerMeter& meter)
      : environment_(environment), cluster_(cluster), limits_(limits), meter_(meter) {}

  // Adds a sample if one is due.
  void Update();
  const std::deque<TimelineSample>& samples() const { return samples_; }

 private:
  const LeaderEnvironment& environment_;
  const ClusterState& cluster_;
  const PowerLimits& limits_;
  const PowerMeter& meter_;
  std::deque<TimelineSample> samples_;
  TimePoint next_sample_time_;
  ReadLatencyCounts sampled_counts_{};
};

}  // namespace spindown
