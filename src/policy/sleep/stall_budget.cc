#include "policy/sleep/stall_budget.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "policy/parameters.h"

namespace spindown {
namespace {

constexpr Duration kWindowDuration = 15min;
constexpr double kWindowSeconds = ToSeconds(kWindowDuration);

// Estimates the probability that the stalls of a set of sleeping volumes exceed an allowance.
class ViolationModel {
 public:
  explicit ViolationModel(double allowance) : allowance_(allowance) {}

  // Raises the share of a volume's reads that would stall from `old_share` to `new_share`.
  void Expose(const StallRisk& risk, double old_share, double new_share) {
    const double mean = risk.bursts.wakes_per_second * kWindowSeconds * risk.bursts.stalls_per_wake;
    burst_mean_ += mean * (new_share - old_share);
    burst_half_variance_ +=
        mean * risk.bursts.stalls_per_wake * ((new_share * new_share) - (old_share * old_share));
    start_probability_ += GetStartProbability(risk.unscheduled_starts, new_share) -
                          GetStartProbability(risk.unscheduled_starts, old_share);
  }

  // Bursts are approximated by the compound Poisson distribution with exponential sizes that has
  // their mean and variance. Unscheduled starts are rare and large, so each counts separately.
  double GetProbability() const {
    if (burst_half_variance_ <= 0) return start_probability_;
    const double burst_size = burst_half_variance_ / burst_mean_;
    const double expected_count = burst_mean_ / burst_size;
    const double allowed_count = allowance_ / burst_size;
    const double tail = 0.5 * std::erfc(std::sqrt(allowed_count) - std::sqrt(expected_count)) *
                        std::sqrt(std::sqrt(expected_count / allowed_count));
    return start_probability_ + std::min(expected_count, tail);
  }

 private:
  double GetStartProbability(const WakeRisk& starts, double share) const {
    const double stall_count = starts.stalls_per_wake * share;
    if (stall_count <= 0) return 0;
    return starts.wakes_per_second * kWindowSeconds * std::exp(-allowance_ / stall_count);
  }

  double allowance_;
  double burst_mean_ = 0;
  double burst_half_variance_ = 0;
  double start_probability_ = 0;
};

double GetStallsPerJoule(std::span<const StallRisk> risks, const SleepCandidate& candidate) {
  double stalls_per_second = 0;
  for (const auto [index, share] : candidate.exposures) {
    for (const WakeRisk& wakes : {risks[index].bursts, risks[index].unscheduled_starts}) {
      stalls_per_second += share * wakes.wakes_per_second * wakes.stalls_per_wake;
    }
  }
  if (stalls_per_second <= 0) return 0;
  return stalls_per_second /
         (candidate.saved_watts * (candidate.is_sleeping ? kParameters.stalls.hysteresis : 1));
}

}  // namespace

void StallBudget::Observe(const Sample& sample) {
  read_rate_.AddSample(sample.read_count, sample.elapsed);
  queueing_violation_hold_ -= std::min(queueing_violation_hold_, sample.elapsed);
  window_.elapsed += sample.elapsed;
  window_.read_count += sample.read_count;
  window_.slow_read_count += sample.slow_read_count;
  window_.stalled_read_count += sample.stalled_read_count;
  if (window_.elapsed >= kWindowDuration &&
      window_.read_count >= kParameters.stalls.min_window_read_count) {
    FinishWindow();
  }
}

std::vector<bool> StallBudget::SelectSleepers(std::span<const StallRisk> risks,
                                              std::span<const SleepCandidate> candidates) const {
  std::vector<std::pair<double, size_t>> ranking;
  ranking.reserve(candidates.size());
  for (size_t index = 0; index < candidates.size(); ++index) {
    ranking.emplace_back(GetStallsPerJoule(risks, candidates[index]), index);
  }
  std::ranges::sort(ranking);

  const double max_probability =
      kParameters.stalls.violation_rate_without_credit * std::exp2(violation_credit_);
  ViolationModel accepted(GetStallAllowance());
  std::vector<double> exposed_shares(risks.size());
  std::vector<bool> is_selected(candidates.size());
  for (const size_t index : ranking | std::views::values) {
    const SleepCandidate& candidate = candidates[index];
    ViolationModel extended = accepted;
    for (const auto [risk_index, share] : candidate.exposures) {
      const double old_share = exposed_shares[risk_index];
      extended.Expose(risks[risk_index], old_share, old_share + share);
    }
    const double factor = (candidate.saves_server ? kParameters.stalls.server_risk_factor : 1) /
                          (candidate.is_sleeping ? 1 : kParameters.stalls.hysteresis);
    const double probability = extended.GetProbability();
    if (probability > factor * max_probability && probability > accepted.GetProbability()) continue;
    accepted = extended;
    for (const auto [risk_index, share] : candidate.exposures) exposed_shares[risk_index] += share;
    is_selected[index] = true;
  }
  return is_selected;
}

// The lower quartile of recent windows ignores a temporary rise of the read rate, such as a backup
// job. The current rate replaces it after a fall that noise does not explain.
double StallBudget::GetStallAllowance() const {
  double allowance = GetAllowedSlowRate() * kWindowSeconds;
  if (!recent_allowances_.empty()) {
    std::vector<double> sorted(recent_allowances_.begin(), recent_allowances_.end());
    std::ranges::sort(sorted);
    allowance =
        std::min(kParameters.stalls.rate_noise_factor * allowance, sorted[sorted.size() / 4]);
  }
  return std::max({allowance, slow_share_ * kParameters.stalls.min_window_read_count, 1.0});
}

void StallBudget::FinishWindow() {
  const auto stall_count = static_cast<double>(window_.stalled_read_count);
  const double other_slow_count =
      std::max(0.0, static_cast<double>(window_.slow_read_count) - stall_count);
  const double allowance =
      (slow_share_ * static_cast<double>(window_.read_count)) - other_slow_count;
  // Waking idle volumes does not relieve queueing, so stalls keep half of the allowance.
  const double stall_allowance = std::max(allowance, (allowance + other_slow_count) / 2);
  recent_allowances_.push_back(stall_allowance * kWindowSeconds / ToSeconds(window_.elapsed));
  if (recent_allowances_.size() > kParameters.stalls.recent_window_count)
    recent_allowances_.pop_front();

  if (allowance < 0)
    queueing_violation_hold_ = kParameters.stalls.recent_window_count * kWindowDuration;
  const bool is_violated_by_stalls = allowance >= 0 && stall_count > allowance;
  violation_credit_ = std::clamp(
      violation_credit_ + kParameters.stalls.credit_per_window - (is_violated_by_stalls ? 1 : 0),
      kParameters.stalls.min_violation_credit, kParameters.stalls.max_violation_credit);
  window_ = {};
}

}  // namespace spindown
