#include "policy/placement/usage_learner.h"

#include <algorithm>

#include "policy/forecast/stall_risk.h"

namespace spindown {
namespace {

// A run is congested if it has this share of its volume's home reads, and the most in a sample in
// which at least this many reads queued beyond the target.
constexpr double kCongestedReadShare = 0.1;
constexpr double kMinQueuedReadCount = 10;

// Off-peak, a wrong forecast or two bursts in a row would outweigh the rest of the history.
bool IsBusy(const ClusterModel& model, const VolumeModel& volume, size_t period) {
  const VolumeStates::Volume& state = model.GetState(volume);
  return state.is_awake() && state.stall_decision == StallDecision::kNone && !state.is_commanded &&
         (period == kPeak || volume.history.IsSteady() ||
          state.power_state == VolumePowerState::kActive);
}

size_t GetPeriod(const ClusterModel& model) {
  double volume_count = 0;
  double busy_count = 0;
  for (const auto& [id, volume] : model.volumes) {
    if (volume.is_resident() && volume.history.schedule().is_day_known()) continue;
    volume_count += 1;
    if (volume.history.is_in_use() || volume.history.schedule().GetForecast()) busy_count += 1;
  }
  return busy_count > kParameters.usage.peak_volume_share * volume_count ? kPeak : kOffPeak;
}

// If the stall budget keeps N disks spinning, returns 1 over the Nth highest stall rate.
double MeasureStallPrice(const ClusterModel& model) {
  const StallRiskEstimator risks(model);
  DiskTable<double> disk_rates;
  for (const auto& [id, volume] : model.volumes) {
    const double rate = EstimateStallRate(volume, risks.EstimateRisk(volume));
    VisitServingDisks(model, volume, [&](const DiskModel& disk, double share) {
      disk_rates[disk.id] += rate * share;
    });
  }
  std::vector<double> rates;
  ptrdiff_t spinning_count = 0;
  for (const NodeModel& node : model.nodes) {
    for (const DiskModel& disk : node.disks) {
      const VolumeStates::Disk& state = model.decisions.sleep.disks[disk.id];
      const StallDecision decision = state.stall_decision;
      if (decision == StallDecision::kNone || state.has_exceeded_allowance ||
          disk_rates[disk.id] <= 0) {
        continue;
      }
      rates.push_back(disk_rates[disk.id]);
      if (decision == StallDecision::kOverBudget) ++spinning_count;
    }
  }
  // While nearly every disk spins, the cut-off says nothing about the layout that ends that.
  spinning_count = std::min(spinning_count, (std::ssize(rates) + 1) / 2);
  if (spinning_count == 0) return 0;
  std::ranges::nth_element(rates, rates.begin() + spinning_count - 1, std::greater());
  return 1 / rates[spinning_count - 1];
}

// Returns the mean share of reads that the first runs of a volume get beyond that of their bytes.
std::vector<double> MeasureLeadingShares(const ClusterModel& model) {
  std::vector<double> excesses(kParameters.usage.leading_run_count);
  double volume_count = 1;  // Keeps their sum below 1.
  for (const auto& [id, volume] : model.volumes) {
    if (!volume.history.usage().has_weights()) continue;
    volume_count += 1;
    const std::vector<RunPlacement>& runs = volume.observation->record->runs;
    const std::vector<double> shares = volume.history.usage().EstimateReadShares(runs, {});
    const std::vector<double> byte_shares = UsageHistory().EstimateReadShares(runs, {});
    for (size_t index = 0; index < std::min(excesses.size(), runs.size()); ++index) {
      excesses[index] += shares[index] - byte_shares[index];
    }
  }
  for (double& excess : excesses) excess = std::max(0.0, excess / volume_count);
  return excesses;
}

void LearnPrices(const ClusterModel& model, Duration elapsed, size_t period,
                 PlacementPrices& prices) {
  for (double& seconds : prices.elapsed_seconds) {
    seconds *= GetDecayFactor(elapsed, kParameters.history.history_time_constant);
  }
  prices.elapsed_seconds[period] += ToSeconds(elapsed);
  const double decay = GetDecayFactor(elapsed, kParameters.usage.price_time_constant);
  const auto add_sample = [&](PeriodValues& totals, double value) {
    totals[period] = (totals[period] * decay) + (value * ToSeconds(elapsed));
  };
  add_sample(prices.sampled_seconds, 1);
  add_sample(prices.stall_price_total, MeasureStallPrice(model));
}

void SampleRuns(const PolicyConfig& policy, Duration elapsed, VolumeModel& volume) {
  const std::vector<RunPlacement>& runs = volume.observation->record->runs;
  UsageHistory& usage = volume.history.usage();
  const uint32_t busiest_run =
      usage.ObserveRuns(elapsed, runs, volume.observation->report->run_read_counts);
  const VolumeCounters previous = std::exchange(volume.sampled_counters, volume.counters);
  const auto get_increment = [&](uint64_t VolumeCounters::* counter) {
    return static_cast<double>(GetCounterIncrement(previous.*counter, volume.counters.*counter));
  };
  const double queued_count = get_increment(&VolumeCounters::slow_read_count) -
                              get_increment(&VolumeCounters::stalled_read_count);
  const double allowed_count =
      get_increment(&VolumeCounters::read_count) * (1 - (policy.target_percentile / 100));
  if (queued_count >= std::max(allowed_count, kMinQueuedReadCount) &&
      usage.EstimateReadShares(runs, {})[busiest_run] >= kCongestedReadShare) {
    volume.congested_run = busiest_run;
  }
}

}  // namespace

void LearnUsage(ClusterModel& model) {
  PlacementPrices& prices = model.placement_prices;
  prices.unsampled_time += model.elapsed;
  if (prices.unsampled_time < kParameters.usage.sample_interval || !model.is_full_plan) return;
  const Duration elapsed = std::exchange(prices.unsampled_time, {});
  const size_t period = GetPeriod(model);
  prices.age += elapsed;
  if (!model.cap && prices.age > kParameters.volumes.unread_hold_time) {
    LearnPrices(model, elapsed, period, prices);
  }
  for (auto& [id, volume] : model.volumes) {
    if (volume.age <= kParameters.volumes.unread_hold_time + elapsed) continue;
    volume.history.usage().ObserveState(elapsed, period, IsBusy(model, volume, period));
  }

  prices.unsampled_run_time += elapsed;
  if (prices.unsampled_run_time < kParameters.usage.run_sample_interval) return;
  const Duration run_time = std::exchange(prices.unsampled_run_time, {});
  for (auto& [id, volume] : model.volumes) SampleRuns(model.config.policy, run_time, volume);
  model.leading_run_shares = MeasureLeadingShares(model);
  for (auto& [id, volume] : model.volumes) model.UpdateLayout(volume);
}

double EstimateStallRate(const VolumeModel& volume, const StallRisk& risk) {
  const auto [bursts, starts, surge_share] = risk;
  // The prior of `risk` hides the difference between a rarely read volume and a typical one.
  return std::min(
      (bursts.wakes_per_second * bursts.stalls_per_wake) +
          (starts.wakes_per_second * starts.stalls_per_wake),
      kParameters.usage.max_stalls_per_first_read * volume.history.usage().GetFirstReadRate());
}

}  // namespace spindown
