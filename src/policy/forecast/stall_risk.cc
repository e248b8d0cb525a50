#include "policy/forecast/stall_risk.h"

#include <algorithm>
#include <cmath>

namespace spindown {
namespace {

double EstimatePeakReadRate(const VolumeModel& volume) {
  const ReadHistory& history = volume.history;
  if (history.schedule().has_been_busy() || history.schedule().is_day_known()) {
    return history.peak_read_rate();
  }
  const double write_rate = static_cast<double>(volume.write_count) / ToSeconds(volume.age + 1s);
  return std::max(history.peak_read_rate(), kParameters.history.peak_reads_per_write * write_rate);
}

// One wake is no evidence that wakes recur.
double GetRecurringWakeRate(const WakeStatistics& wakes) {
  return wakes.wake_count > 1 && wakes.idle_seconds > 0
             ? (wakes.wake_count - 1) / wakes.idle_seconds
             : 0;
}

}  // namespace

StallRiskEstimator::StallRiskEstimator(const ClusterModel& model) : model_(model) {
  WakeStatistics bursts;
  BurstSizeMoments sizes;
  for (const auto& [id, volume] : model.volumes) {
    const ReadHistory& history = volume.history;
    bursts += history.bursts();
    sizes.sum += history.burst_sizes().sum;
    sizes.square_sum += history.burst_sizes().square_sum;
    ClassTotals& totals = class_totals_[volume.volume_class()];
    totals.bursts += history.bursts();
    totals.starts += history.unscheduled_starts();
    totals.peak_rate_of_starts +=
        history.unscheduled_starts().wake_count * history.peak_read_rate();
    totals.peak_rate += EstimatePeakReadRate(volume);
    total_peak_rate_ += history.peak_read_rate();
    totals.volume_count += 1;
    totals.has_volume_in_use = totals.has_volume_in_use || history.is_in_use();
  }
  if (bursts.wake_count <= 0) return;
  mean_burst_size_ = bursts.early_read_count / bursts.wake_count;
  if (sizes.sum > 0) {
    burst_dispersion_ = std::max(1.0, sizes.square_sum / (2 * sizes.sum * mean_burst_size_));
  }
}

StallRisk StallRiskEstimator::EstimateRisk(const VolumeModel& volume) const {
  if (model_.disk_costs.max_spin_up_time < model_.config.policy.target_latency) return {};
  const ClassTotals& totals = class_totals_.at(volume.volume_class());
  return {EstimateBurstRisk(volume.history, totals), EstimateStartRisk(volume, totals),
          total_peak_rate_ > 0 ? EstimatePeakReadRate(volume) / total_peak_rate_ : 0};
}

WakeRisk StallRiskEstimator::EstimateBurstRisk(const ReadHistory& history,
                                               const ClassTotals& totals) const {
  const double prior_rate = GetRecurringWakeRate(totals.bursts);
  if (prior_rate <= 0) return {};
  const WakeStatistics& own = history.bursts();
  const double prior_count = kParameters.history.prior_wake_count;
  const double wake_count = own.wake_count + prior_count;
  double rate = wake_count / (own.idle_seconds + (prior_count / prior_rate));
  if (!history.has_been_read()) {
    const double typical_likelihood = std::exp(-prior_rate * own.idle_seconds);
    rate = prior_rate * typical_likelihood / (typical_likelihood + kParameters.history.unused_odds);
  }
  const double size = (own.early_read_count + (prior_count * mean_burst_size_)) / wake_count;
  return {rate / burst_dispersion_, size * burst_dispersion_};
}

WakeRisk StallRiskEstimator::EstimateStartRisk(const VolumeModel& volume,
                                               const ClassTotals& totals) const {
  const PolicyParameters::History& parameters = kParameters.history;
  const WeeklySchedule& schedule = volume.history.schedule();
  double peak_rate = EstimatePeakReadRate(volume);
  if (!schedule.has_been_busy() && !schedule.is_day_known() && volume.write_count == 0 &&
      volume.history.unscheduled_starts().wake_count <= 0) {
    peak_rate =
        std::max(peak_rate, parameters.unused_peak_share * totals.peak_rate / totals.volume_count);
  }

  WakeRisk risk;
  const double prior_rate = GetRecurringWakeRate(totals.starts);
  if (prior_rate > 0 && totals.peak_rate_of_starts > 0) {
    const WakeStatistics& own = volume.history.unscheduled_starts();
    const double prior_size =
        peak_rate * totals.starts.early_read_count / totals.peak_rate_of_starts;
    risk = {(own.wake_count + parameters.prior_start_count) /
                (own.idle_seconds + (parameters.prior_start_count / prior_rate)),
            (own.early_read_count + prior_size) / (own.wake_count + 1)};
  }
  const bool is_class_used = totals.has_volume_in_use || prior_rate > 0;
  if (!schedule.is_time_known() && is_class_used) {
    const double size = parameters.unknown_start_peak_share * peak_rate *
                        ToSeconds(model_.disk_costs.max_spin_up_time);
    risk = {std::max(risk.wakes_per_second, 1 / ToSeconds(parameters.unknown_start_interval)),
            std::max(risk.stalls_per_wake, size)};
  }
  risk.stalls_per_wake *= parameters.net_start_stall_share;
  return risk;
}

}  // namespace spindown
