#include "policy/placement/layout_cost.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace spindown {
namespace {

// Keeps the hazard of a volume that is always busy finite.
constexpr double kMaxBusyShare = 0.99;
constexpr double kSecondsPerDay = 24 * 60 * 60;

double ComputeHazard(double busy_share) {
  return -std::log1p(-std::clamp(busy_share, 0.0, kMaxBusyShare));
}

bool IsIdleAtPeak(const Activity& activity) {
  return activity.hazards[kPeak] < kParameters.tiers.max_cold_peak_share;
}

// False if `stall_rate` would make the volume miss the latency target for its own reads. While
// queueing makes the cluster miss it, spinning disks would not help.
bool CanAffordSleep(const ClusterModel& model, const VolumeModel& volume, double stall_rate) {
  const VolumeAllowance& allowance = volume.history.allowance();
  return !model.config.policy.targets_each_volume || allowance.IsRarelyRead() ||
         model.stall_budget.IsTargetUnreachable() ||
         (stall_rate * allowance.observed_seconds) + allowance.queued_read_count <=
             kParameters.tiers.max_allowance_share * model.stall_budget.slow_share() *
                 allowance.read_count;
}

}  // namespace

void Activity::Add(const Activity& volume, double read_share) {
  for (const size_t period : {kOffPeak, kPeak}) hazards[period] += volume.hazards[period];
  wakes_per_second +=
      volume.wakes_per_second * std::min(1.0, kParameters.tiers.reads_per_wake * read_share);
}

Activity EstimateActivity(const VolumeModel& volume) {
  const UsageHistory& usage = volume.history.usage();
  const WakeStatistics& bursts = volume.history.bursts();
  Activity activity;
  if (volume.is_resident()) {
    activity.hazards = {ComputeHazard(1), ComputeHazard(1)};
  } else {
    activity.hazards = {ComputeHazard(usage.ForecastOffPeakShare()),
                        ComputeHazard(usage.is_peak_known() ? usage.GetBusyShare(kPeak) : 1)};
  }
  // A volume in use has bursts even if none has been observed. Otherwise one may never recur.
  const double prior_count =
      IsIdleAtPeak(activity)
          ? -kParameters.tiers.prior_wake_count -
                (kParameters.tiers.wake_deviation_count * std::sqrt(bursts.wake_count))
          : kParameters.tiers.prior_wake_count;
  activity.wakes_per_second = std::max(0.0, bursts.wake_count + prior_count) /
                              (bursts.idle_seconds + ToSeconds(kParameters.tiers.prior_idle_time));
  return activity;
}

LayoutCost::LayoutCost(const ClusterModel& model) : model_(model) {
  const PlacementPrices& prices = model.placement_prices;
  for (const NodeModel& node : model.nodes) {
    disks_per_server_ = std::max(disks_per_server_, static_cast<double>(node.disks.size()));
  }
  const double prior_seconds = ToSeconds(kParameters.usage.min_observed_time);
  const double total_seconds = prices.elapsed_seconds[kOffPeak] + prices.elapsed_seconds[kPeak];
  for (const size_t period : {kOffPeak, kPeak}) {
    period_shares_[period] =
        (prices.elapsed_seconds[period] + prior_seconds) / (total_seconds + (2 * prior_seconds));
    stall_prices_[period] =
        prices.stall_price_total[period] / std::max(1.0, prices.sampled_seconds[period]);
  }
}

Tier LayoutCost::SelectTier(const VolumeModel& volume, const Activity& activity, double stall_rate,
                            double read_density, std::optional<Tier> previous_tier) const {
  const PolicyParameters::Tiers& parameters = kParameters.tiers;
  if (volume.is_resident() || !volume.history.usage().is_peak_known()) return Tier::kHot;
  if (std::max(read_density, 1 / read_density) < parameters.min_read_skew) read_density = 1;
  // The heats are for a disk or a server that is full of such runs.
  const double volumes_per_disk =
      model_.disk_costs.mean_capacity / static_cast<double>(volume.size);
  const double wakes_per_second = activity.wakes_per_second * read_density;
  const double wake_heat = std::max(1.0, volumes_per_disk) *
                           ((kSecondsPerDay * wakes_per_second /
                             std::max<double>(1, model_.config.policy.max_disk_cycles_per_day)) +
                            (parameters.busy_weight * activity.hazards[kOffPeak]));
  const double stall_heat = parameters.stall_weight * volumes_per_disk * stall_rate * read_density *
                            stall_prices_[kOffPeak];
  const double disk_heat = CanAffordSleep(model_, volume, stall_rate * period_shares_[kOffPeak])
                               ? std::max(wake_heat, stall_heat)
                               : std::numeric_limits<double>::infinity();
  const double server_heat = std::max(1.0, volumes_per_disk * disks_per_server_) *
                             ((wakes_per_second * ToSeconds(parameters.server_wake_time)) +
                              volume.history.usage().GetBusyShare(kOffPeak));
  const auto is_below = [&](double heat, double limit, auto has_property) {
    if (previous_tier) {
      limit *= std::pow(parameters.hysteresis, has_property(*previous_tier) ? 1 : -1);
    }
    return heat < limit;
  };
  if (IsIdleAtPeak(activity) && is_below(disk_heat, parameters.max_cold_heat,
                                         [](Tier tier) { return tier == Tier::kCold; })) {
    return Tier::kCold;
  }
  return MakeTier(is_below(disk_heat, parameters.max_warm_heat, HasSleepingDisks),
                  is_below(server_heat, parameters.max_server_heat, HasIdleServers));
}

double LayoutCost::EstimateDiskWatts(const DiskModel& disk, const Activity& activity,
                                     double stall_rate) const {
  const double max_cycle_rate = kParameters.migration.wake_cycle_share *
                                model_.config.policy.max_disk_cycles_per_day / kSecondsPerDay;
  // The share of its idle time for which the start/stop budget and the wakes let it sleep.
  const double cycle_share =
      (activity.wakes_per_second > max_cycle_rate ? max_cycle_rate / activity.wakes_per_second
                                                  : 1) /
      (1 + (activity.wakes_per_second * ToSeconds(kParameters.migration.wake_cost_time)));
  double spinning_share = 1;
  for (const size_t period : {kOffPeak, kPeak}) {
    // Below the budget's cut-off, stalls cost the sleep of other disks.
    spinning_share -= period_shares_[period] * std::exp(-activity.hazards[period]) * cycle_share *
                      std::max(0.0, 1 - (stall_rate * stall_prices_[period]));
  }
  return spinning_share * (disk.power.idle_watts - disk.power.standby_watts);
}

double LayoutCost::EstimateServerWatts(const std::map<NodeId, Activity>& activities) const {
  const PolicyConfig& policy = model_.config.policy;
  if (!policy.can_power_off_servers) return 0;
  double permanent_count = 0;
  double permanent_watts = 0;
  PeriodValues busy_counts{};
  PeriodValues variances{};
  for (const auto& [id, activity] : activities) {
    const NodeModel& node = model_.nodes[id];
    if (!node.can_power_off) continue;
    permanent_count += 1;
    permanent_watts += node.SumStandbyWatts();
    const double burst_hazard =
        activity.wakes_per_second * ToSeconds(kParameters.tiers.server_wake_time);
    for (const size_t period : {kOffPeak, kPeak}) {
      const double share =
          model_.IsCore(node) ? 1 : -std::expm1(-activity.hazards[period] - burst_hazard);
      busy_counts[period] += share;
      variances[period] += share * (1 - share);
    }
  }
  if (permanent_count == 0) return 0;
  double powered_count = 0;
  for (const size_t period : {kOffPeak, kPeak}) {
    // The reserve has spare servers for bursts, and cannot follow each change of the busy ones.
    const double spare_count =
        (permanent_count - busy_counts[period]) /
            static_cast<double>(kParameters.reserve.candidates_per_uncounted_node) +
        std::sqrt(variances[period]);
    powered_count += period_shares_[period] *
                     std::max(permanent_count, kParameters.migration.reserve_margin *
                                                   (busy_counts[period] + spare_count) * 100 /
                                                   (100 - policy.shed_reserve_percent));
  }
  return powered_count * permanent_watts / permanent_count;
}

}  // namespace spindown
