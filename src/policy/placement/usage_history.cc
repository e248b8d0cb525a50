#include "policy/placement/usage_history.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "policy/forecast/rate_estimator.h"
#include "policy/parameters.h"

namespace spindown {
namespace {

// Part of the metadata format.
constexpr double kLevelsPerDoubling = 8;

}  // namespace

void UsageHistory::ObserveState(Duration elapsed, size_t period, bool is_busy) {
  const double decay = GetDecayFactor(elapsed, kParameters.usage.busy_time_constant);
  observed_seconds_[period] = (observed_seconds_[period] * decay) + ToSeconds(elapsed);
  busy_seconds_[period] *= decay;
  if (period == kOffPeak) {
    episode_seconds_ *= decay;
    longest_episode_seconds_ *= decay;
  }
  if (is_busy && period == kPeak) {
    const double ramp_seconds = std::min(episode_seconds_, ToSeconds(kParameters.usage.ramp_time));
    episode_seconds_ -= ramp_seconds;
    busy_seconds_[kOffPeak] -= std::min(busy_seconds_[kOffPeak], ramp_seconds);
    busy_seconds_[kPeak] += ToSeconds(elapsed);
    remaining_ramp_time_ = kParameters.usage.ramp_time;
  } else if (is_busy && remaining_ramp_time_ <= 0s) {
    episode_seconds_ += ToSeconds(elapsed);
    busy_seconds_[kOffPeak] += ToSeconds(elapsed);
    return;
  }
  if (period == kOffPeak) remaining_ramp_time_ -= std::min(remaining_ramp_time_, elapsed);
  longest_episode_seconds_ = std::max(longest_episode_seconds_, std::exchange(episode_seconds_, 0));
}

uint32_t UsageHistory::ObserveRuns(Duration elapsed, std::span<const RunPlacement> runs,
                                   std::span<const uint32_t> read_counts) {
  std::vector<uint32_t> previous_counts =
      std::exchange(read_counts_, {read_counts.begin(), read_counts.end()});
  read_counts_.resize(runs.size());
  if (previous_counts.empty() && !run_weights_.empty()) return 0;
  previous_counts.resize(runs.size());
  run_weights_.resize(runs.size());
  const double decay = GetDecayFactor(elapsed, kParameters.history.history_time_constant);
  std::vector<double> counts(runs.size());
  std::ranges::transform(previous_counts, read_counts_, counts.begin(), GetCounterIncrement);
  const double total_count = std::accumulate(counts.begin(), counts.end(), 0.0);
  const bool is_continued = std::exchange(had_reads_, total_count > 0);
  const double max_count = kParameters.usage.max_first_read_count *
                           (is_continued ? kParameters.usage.continued_weight : 1);
  for (size_t index = 0; index < runs.size(); ++index) {
    run_weights_[index] = (run_weights_[index] * decay) +
                          (counts[index] * max_count / std::max(max_count, total_count));
  }
  weighted_seconds_ = (weighted_seconds_ * decay) + ToSeconds(elapsed);
  total_weight_ = std::accumulate(run_weights_.begin(), run_weights_.end(), 0.0);
  return std::ranges::max_element(counts) - counts.begin();
}

double UsageHistory::GetFirstReadRate() const {
  return (total_weight_ + kParameters.usage.prior_read_count) /
         (weighted_seconds_ + ToSeconds(kParameters.usage.prior_time));
}

double UsageHistory::ForecastOffPeakShare() const {
  return std::max(0.0,
                  busy_seconds_[kOffPeak] - std::max(longest_episode_seconds_, episode_seconds_)) /
         std::max(observed_seconds_[kOffPeak], ToSeconds(kParameters.usage.min_observed_time));
}

bool UsageHistory::is_peak_known() const {
  // The totals decay, so they reach 16 hours after 18.
  return observed_seconds_[kPeak] >= ToSeconds(kParameters.tiers.min_peak_time) ||
         observed_seconds_[kOffPeak] + observed_seconds_[kPeak] >= ToSeconds(16h);
}

double UsageHistory::GetBusyShare(size_t period) const {
  return busy_seconds_[period] /
         std::max(observed_seconds_[period], ToSeconds(kParameters.usage.min_observed_time));
}

std::vector<double> UsageHistory::EstimateReadShares(std::span<const RunPlacement> runs,
                                                     std::span<const double> leading_shares) const {
  std::vector<double> shares(leading_shares.begin(), leading_shares.end());
  shares.resize(runs.size());
  const double uniform_share = 1 - std::accumulate(shares.begin(), shares.end(), 0.0);
  uint64_t size = 0;
  for (const RunPlacement& run : runs) size = run.is_internal() ? size : run.range.end();
  for (size_t index = 0; index < runs.size(); ++index) {
    if (runs[index].is_internal()) continue;
    shares[index] +=
        uniform_share * static_cast<double>(runs[index].range.length) / static_cast<double>(size);
  }
  if (!has_weights()) return shares;

  std::vector<double> weights = run_weights_;
  weights.resize(runs.size());
  double chi_square = 0;
  for (size_t index = 0; index < runs.size(); ++index) {
    if (runs[index].is_internal()) continue;
    const double expected = total_weight_ * shares[index];
    chi_square += (weights[index] - expected) * (weights[index] - expected) / expected;
  }
  const double noise = kParameters.usage.noise_factor * static_cast<double>(runs.size());
  if (chi_square <= noise) return shares;
  for (size_t index = 0; index < runs.size(); ++index) {
    shares[index] = std::lerp(weights[index] / total_weight_, shares[index], noise / chi_square);
  }
  return shares;
}

UsageHistory::Saved UsageHistory::Save() const {
  Saved saved = {observed_seconds_[kOffPeak],
                 observed_seconds_[kPeak],
                 busy_seconds_[kOffPeak],
                 busy_seconds_[kPeak],
                 {},
                 weighted_seconds_,
                 std::max(longest_episode_seconds_, episode_seconds_)};
  for (const double weight : run_weights_) {
    saved.run_levels.push_back(std::lround(kLevelsPerDoubling * std::log2(1 + weight)));
  }
  return saved;
}

void UsageHistory::Restore(const Saved& saved) {
  observed_seconds_ = {saved.off_peak_seconds, saved.peak_seconds};
  busy_seconds_ = {saved.busy_off_peak_seconds, saved.busy_peak_seconds};
  run_weights_.clear();
  for (const uint32_t level : saved.run_levels) {
    run_weights_.push_back(std::exp2(level / kLevelsPerDoubling) - 1);
  }
  total_weight_ = std::accumulate(run_weights_.begin(), run_weights_.end(), 0.0);
  weighted_seconds_ = saved.weighted_seconds;
  longest_episode_seconds_ = saved.longest_episode_seconds;
}

}  // namespace spindown
