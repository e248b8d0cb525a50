#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "controller/power/power_meter.h"
#include "controller/state/cluster_state.h"
#include "controller/state/leader_environment.h"
#include "controller/state/power_limits.h"

namespace spindown {

using ReadLatencyCounts = decltype(VolumeReport::read_latency_counts);

// Interpolates linearly within a bucket. Unset if there are no reads.
std::optional<Duration> EstimatePercentile(const ReadLatencyCounts& counts, double percentile);

struct ReadCounts {
  uint64_t read_count = 0;
  uint64_t slow_read_count = 0;
};

struct TimelineSample {
  WallTime time;
  double watts = 0;
  uint32_t powered_count = 0;
  PowerCap cap;
  // At policy.target_percentile, of the reads since the previous sample.
  std::optional<Duration> read_latency;
  double max_log_fill_fraction = 0;
  ReadCounts total_reads;  // In this term.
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
  // Both periods are in model time, and begin no earlier than the term.
  ReadCounts CountRecentReads(Duration period) const;
  // Returns 0 if the BMC does not count spin-ups.
  uint64_t CountDailySpinUps(const NodeEntry& node, uint32_t disk_index) const;

 private:
  void SampleSpinUps();
  void UpdateBaseline();

  const LeaderEnvironment& environment_;
  const ClusterState& cluster_;
  const PowerLimits& limits_;
  const PowerMeter& meter_;
  std::deque<TimelineSample> samples_;
  TimePoint next_sample_time_;
  std::map<DiskId, std::vector<uint64_t>> hourly_spin_up_counts_;  // The oldest comes first.
  TimePoint next_spin_up_sample_time_;
  ReadLatencyCounts sampled_counts_{};
  // The sum of the first reports of the volumes that predate this term, and the missing ones.
  VolumeReport baseline_;
  std::set<VolumeId> unreported_volumes_;
};

}  // namespace spindown
