#pragma once

#include <optional>
#include <string>

#include "policy/forecast/rate_estimator.h"
#include "policy/forecast/volume_allowance.h"
#include "policy/forecast/weekly_schedule.h"
#include "policy/placement/usage_history.h"

namespace spindown {

// Exponentially weighted totals of the events that ended a volume's idle periods.
struct WakeStatistics {
  double idle_seconds = 0;
  double wake_count = 0;
  double early_read_count = 0;  // Reads within a spin-up time, which stall if the volume sleeps.

  void operator+=(const WakeStatistics& other) {
    idle_seconds += other.idle_seconds;
    wake_count += other.wake_count;
    early_read_count += other.early_read_count;
  }
};

// Exponentially weighted sums of the early reads of each burst, and of their squares.
struct BurstSizeMoments {
  double sum = 0;
  double square_sum = 0;
};

// What one volume's own reads say about its next ones. An episode is a sequence of reads without a
// long gap. One of a single minute is a burst. The beginning of a longer one is a start. After
// a few minutes it is steady, and enters the schedule. After a long time with only cache hits,
// these no longer count.
class ReadHistory {
 public:
  struct Sample {
    WallTime wall_time;
    Duration elapsed{};
    uint64_t read_count = 0;
    uint64_t home_read_count = 0;
    uint64_t stalled_read_count = 0;  // Includes reads of a log in standby.
    Duration spin_up_time{};
    bool is_cluster_busy = false;
    uint64_t slow_read_count = 0;  // Includes the stalled ones.
  };

  void Observe(const Sample& sample) { Observe(sample, SampleInterval(sample.elapsed)); }
  // `interval` must be that of `sample.elapsed`.
  void Observe(const Sample& sample, const SampleInterval& interval);

  // Since the last read, even a cached one, or since the first observation.
  Duration idle_time() const { return idle_time_; }
  bool has_been_read() const { return learned_.has_been_read; }
  bool is_restored() const { return is_restored_; }
  // True while an episode that is more than one burst continues.
  bool is_in_use() const { return episode_ && episode_->active_minute_count > 1; }
  bool IsSteady() const;
  // True if the current episode is steady, or will be if its reads continue for another minute.
  bool IsAlmostSteady() const;
  const WeeklySchedule& schedule() const { return schedule_; }
  UsageHistory& usage() { return usage_; }
  const UsageHistory& usage() const { return usage_; }
  const VolumeAllowance& allowance() const { return allowance_; }
  const WakeStatistics& bursts() const { return learned_.bursts; }
  const BurstSizeMoments& burst_sizes() const { return burst_sizes_; }
  // The abrupt starts that the schedule did not forecast, at times when the cluster was as busy as
  // now.
  const WakeStatistics& unscheduled_starts() const {
    return is_cluster_busy_ ? busy_time_starts_ : learned_.unscheduled_starts;
  }
  // The highest five-minute rate of home reads in recent days, without isolated bursts.
  double peak_home_read_rate() const { return learned_.peak_home_read_rate; }
  double hourly_home_read_rate() const { return hourly_home_read_rate_.per_second(); }

  // The highest five-minute rate of all reads in recent days.
  double peak_read_rate() const { return learned_.peak_read_rate; }

  std::string Save() const;
  // Ignores a `saved` value that cannot be decoded; the history is then learned again.
  void Restore(const std::string& saved);

 private:
  // Part of the metadata format.
  struct Learned {
    bool has_been_read = false;
    WakeStatistics bursts;
    WakeStatistics unscheduled_starts;
    double peak_read_rate = 0;
    double peak_home_read_rate = 0;
  };
  struct Saved {
    Learned learned;
    WeeklySchedule::Levels levels{};
    UsageHistory::Saved usage;
    VolumeAllowance allowance;
  };

  struct Episode {
    WallTime start_time;
    bool was_unexpected = false;  // It ended an idle period that the schedule did not question.
    Duration age{};
    Duration last_active_minute{};
    uint32_t active_minute_count = 1;
    uint64_t early_read_count = 0;
  };

  void UpdateAverages(const Sample& sample, const SampleInterval& interval);
  void RecordReads(const Sample& sample);
  void RecordStart();
  void RecordWake(WakeStatistics& statistics) const;

  Duration spin_up_time_{};
  Learned learned_;
  VolumeAllowance allowance_;
  bool is_cluster_busy_ = false;
  WakeStatistics busy_time_starts_;
  BurstSizeMoments burst_sizes_;
  WeeklySchedule schedule_;
  UsageHistory usage_;
  bool is_restored_ = false;
  Duration idle_time_{};
  Duration episode_idle_time_{};  // Since the last read of an episode.
  Duration cached_time_{};        // In episodes, since the last read that needed a home or stalled.
  std::optional<Episode> episode_;
  RateEstimator read_rate_{5min};
  RateEstimator home_read_rate_{5min};
  RateEstimator hourly_home_read_rate_{1h};
};

}  // namespace spindown
