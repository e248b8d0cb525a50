#include "policy/placement/layout_cost.h"

#include <algorithm>
#include <cmath>

namespace spindown {
namespace {

// Keeps the hazard of a volume that is always busy finite.
constexpr double kMaxBusyShare = 0.99;

void AddActivity(const Activity& added, double factor, Activity& total) {
  for (const size_t period : {kOffPeak, kPeak}) {
    total.hazards[period] += factor * added.hazards[period];
  }
  total.wakes_per_second += factor * added.wakes_per_second;
}

}  // namespace

Activity EstimateActivity(const ClusterModel& model, const VolumeModel& volume,
                          const StallRisk& risk) {
  const UsageHistory& usage = volume.history.usage();
  const double peak_share = usage.GetBusyShare(kPeak);
  // A volume that is idle at the peak is no more likely to be used at other times.
  const double prior_share = std::min(model.placement_prices.typical_off_peak_share,
                                      std::max(peak_share, usage.GetBusyShare(kOffPeak)));
  const auto get_hazard = [&](double busy_share) {
    return -std::log1p(-std::min(volume.is_resident() ? 1 : busy_share, kMaxBusyShare));
  };
  return {{get_hazard(usage.ForecastOffPeakShare(prior_share)), get_hazard(peak_share)},
          risk.bursts.wakes_per_second + risk.unscheduled_starts.wakes_per_second};
}

void Occupancy::AddRun(const RunCost& run) {
  uint64_t& size = volume_sizes_[run.volume];
  if (size == 0) AddActivity(run.activity, 1, activity_);
  size += run.size;
  stall_rate_ += run.stall_rate;
  load_ += run.load;
}

void Occupancy::RemoveRun(const RunCost& run) {
  const auto entry = volume_sizes_.find(run.volume);
  entry->second -= run.size;
  if (entry->second == 0) {
    volume_sizes_.erase(entry);
    AddActivity(run.activity, -1, activity_);
  }
  stall_rate_ -= run.stall_rate;
  load_ -= run.load;
}

uint64_t Occupancy::GetVolumeSize(VolumeId volume) const {
  const auto entry = volume_sizes_.find(volume);
  return entry == volume_sizes_.end() ? 0 : entry->second;
}

Activity Occupancy::GetActivityWith(const RunCost& run) const {
  Activity activity = activity_;
  if (!volume_sizes_.contains(run.volume)) AddActivity(run.activity, 1, activity);
  return activity;
}

LayoutCost::LayoutCost(const ClusterModel& model) : model_(model) {
  const PlacementPrices& prices = model.placement_prices;
  const double prior_seconds = ToSeconds(kParameters.usage.min_observed_time);
  const double total_seconds = prices.elapsed_seconds[kOffPeak] + prices.elapsed_seconds[kPeak];
  for (const size_t period : {kOffPeak, kPeak}) {
    period_shares_[period] =
        (prices.elapsed_seconds[period] + prior_seconds) / (total_seconds + (2 * prior_seconds));
    const double sampled_seconds = std::max(1.0, prices.sampled_seconds[period]);
    stall_prices_[period] = prices.stall_price_total[period] / sampled_seconds;
    reserve_shortages_[period] = prices.reserve_shortage_seconds[period] / sampled_seconds;
  }
}

double LayoutCost::EstimateDiskWatts(const DiskModel& disk, const Activity& activity,
                                     double stall_rate) const {
  const double max_cycle_rate = kParameters.migration.wake_cycle_share *
                                model_.config.policy.max_disk_cycles_per_day / ToSeconds(24h);
  // The share of its idle time for which the start/stop budget and the wakes let it sleep.
  const double cycle_share =
      max_cycle_rate / std::max(max_cycle_rate, activity.wakes_per_second) /
      (1 + (activity.wakes_per_second * ToSeconds(kParameters.migration.wake_cost_time)));
  double spinning_share = 1;
  for (const size_t period : {kOffPeak, kPeak}) {
    // Below the budget's cut-off, stalls cost the sleep of other disks.
    spinning_share -= period_shares_[period] * std::exp(-activity.hazards[period]) * cycle_share *
                      std::max(0.0, 1 - (stall_rate * stall_prices_[period]));
  }
  return spinning_share * (disk.power.idle_watts - disk.power.standby_watts);
}

double LayoutCost::EstimateNodeWatts(const NodeModel& node, const Activity& activity) const {
  const PolicyConfig& policy = model_.config.policy;
  if (model_.IsCore(node) || !node.can_power_off || !policy.can_power_off_servers) return 0;
  const double replacement_count = 100.0 / (100 - policy.shed_reserve_percent);
  double node_count = 0;
  for (const size_t period : {kOffPeak, kPeak}) {
    const double busy_share = -std::expm1(-activity.hazards[period]);
    node_count +=
        period_shares_[period] *
        std::lerp(1, kParameters.migration.reserve_price_factor * busy_share * replacement_count,
                  reserve_shortages_[period]);
  }
  return node_count * node.SumStandbyWatts();
}

}  // namespace spindown
