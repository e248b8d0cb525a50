#pragma once

#include <map>

#include "policy/cluster_model.h"

namespace spindown {

// Estimates the events that would wake an idle volume. The other volumes of its class are the
// prior.
class StallRiskEstimator {
 public:
  explicit StallRiskEstimator(const ClusterModel& model);

  StallRisk EstimateRisk(const VolumeModel& volume) const;

 private:
  struct ClassTotals {
    WakeStatistics bursts;
    WakeStatistics starts;
    double peak_rate_of_starts = 0;  // The sum, over all starts, of the volume's peak read rate.
    double peak_rate = 0;
    double volume_count = 0;
    bool has_volume_in_use = false;
  };

  WakeRisk EstimateBurstRisk(const ReadHistory& history, const ClassTotals& totals) const;
  WakeRisk EstimateStartRisk(const VolumeModel& volume, const ClassTotals& totals) const;

  const ClusterModel& model_;
  std::map<VolumeClass, ClassTotals> class_totals_;
  double total_peak_rate_ = 0;
  // Both are of all classes, since one has too few samples.
  double mean_burst_size_ = 0;
  // Above 1 if burst sizes vary more than exponential ones, as when frequent polls hide rare scans.
  double burst_dispersion_ = 1;
};

}  // namespace spindown
