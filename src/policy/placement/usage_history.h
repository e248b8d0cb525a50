#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "base/units.h"
#include "metadata/schema.h"

namespace spindown {

// Volumes are busy together at the cluster's peak, and nearly independently at other times.
inline constexpr size_t kOffPeak = 0;
inline constexpr size_t kPeak = 1;
using PeriodValues = std::array<double, 2>;

// How much of the time a volume is busy, and which of its runs are read.
class UsageHistory {
 public:
  // Part of the metadata format.
  struct Saved {
    double off_peak_seconds = 0;
    double peak_seconds = 0;
    double busy_off_peak_seconds = 0;
    double busy_peak_seconds = 0;
    std::vector<uint32_t> run_levels;  // Logarithms of the runs' weights.
    double weighted_seconds = 0;
    double longest_episode_seconds = 0;
  };

  // The ramps before and after a peak do not count as busy off-peak time, because all volumes share
  // them.
  void ObserveState(Duration elapsed, size_t period, bool is_busy);
  // `read_counts` is VolumeReport::run_read_counts. The first after a restore is only a baseline.
  // Returns the index of the run with the most new reads.
  uint32_t ObserveRuns(Duration elapsed, std::span<const RunPlacement> runs,
                       std::span<const uint32_t> read_counts);

  double GetBusyShare(size_t period) const;
  // Omits the longest episode, which may not recur.
  double ForecastOffPeakShare() const;
  // True once the observed time includes a peak of the cluster, or is too long to expect one.
  bool is_peak_known() const;
  // The rate of the home reads that start an episode, and that would stall in standby.
  double GetFirstReadRate() const;
  bool has_weights() const { return total_weight_ >= 1; }
  // Returns each run's expected share of the volume's home reads. Unless the observed reads
  // contradict it, the first runs get `leading_shares`, and the rest is divided by size.
  std::vector<double> EstimateReadShares(std::span<const RunPlacement> runs,
                                         std::span<const double> leading_shares) const;

  Saved Save() const;
  void Restore(const Saved& saved);

 private:
  PeriodValues observed_seconds_{};
  PeriodValues busy_seconds_{};
  double episode_seconds_ = 0;          // Of the current off-peak episode.
  double longest_episode_seconds_ = 0;  // Of the earlier ones.
  Duration remaining_ramp_time_{};      // After a peak in which the volume was busy.
  std::vector<double> run_weights_;     // Decayed sums of the capped read counts of each sample.
  std::vector<uint32_t> read_counts_;
  double total_weight_ = 0;
  double weighted_seconds_ = 0;
  bool had_reads_ = false;  // In the previous sample.
};

}  // namespace spindown
