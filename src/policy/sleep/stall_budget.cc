#include "policy/sleep/stall_budget.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <queue>

#include "policy/parameters.h"

namespace spindown {
namespace {

// The cost is in stalls per second.
double GetCostPerWatt(std::span<const StallRisk> risks, const SleepCandidate& candidate) {
  double cost = 0;
  for (const auto [index, share] : candidate.exposures) {
    for (const auto [rate, size] : {risks[index].bursts, risks[index].unscheduled_starts}) {
      cost += rate * size * share;
    }
  }
  if (cost <= 0) return 0;
  return cost /
         (candidate.saved_watts * (candidate.is_sleeping ? kParameters.stalls.rank_hysteresis : 1));
}

}  // namespace

void StallBudget::Observe(const Sample& sample) {
  read_rate_.AddSample(sample.read_count, sample.elapsed);
  window_read_rate_.AddSample(sample.read_count, sample.elapsed);
  queueing_violation_hold_ -= std::min(queueing_violation_hold_, sample.elapsed);
  window_.elapsed += sample.elapsed;
  window_.read_count += sample.read_count;
  window_.slow_read_count += sample.slow_read_count;
  window_.stalled_read_count += sample.stalled_read_count;
  window_.has_cap = window_.has_cap || sample.has_cap;
  const Duration offset =
      window_offset_.value_or(sample.wall_time.time_since_epoch() % window_duration_) +
      sample.elapsed;
  window_offset_ = offset % window_duration_;
  if (offset >= window_duration_ &&
      window_.read_count >= kParameters.stalls.min_window_read_count) {
    FinishWindow();
  }
}

std::vector<bool> StallBudget::SelectSleepers(std::span<const StallRisk> risks,
                                              std::span<const SleepCandidate> candidates,
                                              const WakeRisk& surges) const {
  std::vector<double> exposed_shares(risks.size());
  // A cheap successor makes the step before it cheaper.
  const auto get_cost = [&](const SleepCandidate& candidate) {
    const double cost = GetCostPerWatt(risks, candidate);
    if (!candidate.successor) return cost;
    const SleepCandidate& next = candidates[*candidate.successor];
    const double weight = next.saved_watts / (candidate.saved_watts + next.saved_watts);
    return std::min(cost, std::lerp(cost, GetCostPerWatt(risks, next), weight));
  };
  using Rank = std::pair<double, size_t>;
  std::priority_queue<Rank, std::vector<Rank>, std::greater<>> ranking;
  for (size_t index = 0; index < candidates.size(); ++index) {
    if (!candidates[index].is_successor) ranking.emplace(get_cost(candidates[index]), index);
  }

  const double max_probability = GetMaxViolationProbability();
  ViolationModel accepted(ForecastAllowance(), surges, window_duration_);
  double accepted_probability = 0;
  std::vector<bool> is_selected(candidates.size());
  while (!ranking.empty()) {
    const size_t index = ranking.top().second;
    ranking.pop();
    const SleepCandidate& candidate = candidates[index];
    ViolationModel extended = accepted;
    for (const auto [risk_index, share] : candidate.exposures) {
      const double old_share = exposed_shares[risk_index];
      extended.AddExposure(risks[risk_index], old_share, old_share + share);
    }
    const double factor = (candidate.saves_server ? kParameters.stalls.server_risk_factor : 1) /
                          (candidate.is_sleeping ? 1 : kParameters.stalls.hysteresis);
    const double probability = extended.GetProbability();
    if (probability > factor * max_probability && probability > accepted_probability) continue;
    accepted = extended;
    accepted_probability = probability;
    for (const auto [risk_index, share] : candidate.exposures) exposed_shares[risk_index] += share;
    is_selected[index] = true;
    if (candidate.successor) ranking.emplace(0, *candidate.successor);
  }
  return is_selected;
}

bool StallBudget::IsTargetUnreachable() const { return queueing_violation_excess_ > 0; }

double StallBudget::GetMaxViolationProbability() const {
  const PolicyParameters::Stalls& parameters = kParameters.stalls;
  const double factor =
      violation_credit_ >= 1 ? parameters.violation_rate_growth : parameters.violation_rate_backoff;
  // Credit that is granted early absorbs a violation, but justifies no further risk.
  const double credit = earned_credit_ < 2 ? std::min(violation_credit_, 1.0) : violation_credit_;
  const bool has_recovered = met_window_count_ >= parameters.recovery_window_count;
  return std::max(
      parameters.violation_rate_with_one_credit * std::pow(factor, std::floor(credit) - 1),
      has_recovered ? parameters.recovered_violation_rate : 0);
}

// Steady readers give a narrow distribution. Reads that come and go give a wide one, whose low end
// causes most violations. No scenario is higher than noise around the current rate explains.
std::vector<AllowanceScenario> StallBudget::ForecastAllowance() const {
  const PolicyParameters::Stalls& parameters = kParameters.stalls;
  const double minimum = std::max(1.0, slow_share_ * parameters.min_window_read_count);
  const double current =
      std::max(minimum, slow_share_ * window_read_rate_.per_second() * ToSeconds(window_duration_));
  const double maximum = parameters.rate_noise_factor * current;
  // Two buckets for each factor of two below the maximum.
  std::array<AllowanceScenario, 12> sums;
  sums.fill({0, 0});
  double total_weight = 0;
  const auto add_sample = [&](double allowance, double weight) {
    const auto index = static_cast<size_t>(2 * std::log2(maximum / allowance));
    AllowanceScenario& sum = sums[std::min(index, sums.size() - 1)];
    sum.allowance += weight * allowance;
    sum.probability += weight;
    total_weight += weight;
  };
  add_sample(current, 1);
  for (size_t index = 1; index < past_allowances_.size(); ++index) {
    const double distance = std::log(std::max(minimum, past_allowances_[index - 1]) / current) /
                            parameters.similarity_width;
    add_sample(std::clamp(past_allowances_[index], minimum, maximum),
               std::exp(-distance * distance / 2));
  }
  std::vector<AllowanceScenario> scenarios;
  for (const auto [weighted_allowance, weight] : sums) {
    if (weight > 0) scenarios.push_back({weighted_allowance / weight, weight / total_weight});
  }
  return scenarios;
}

void StallBudget::FinishWindow() {
  const PolicyParameters::Stalls& parameters = kParameters.stalls;
  const Sample window = std::exchange(window_, {});
  const auto stall_count = static_cast<double>(window.stalled_read_count);
  const double other_slow_count =
      std::max(0.0, static_cast<double>(window.slow_read_count) - stall_count);
  const double allowance =
      (slow_share_ * static_cast<double>(window.read_count)) - other_slow_count;
  if (allowance < 0) queueing_violation_hold_ = parameters.queueing_violation_hold_time;
  // Reads that wait for a cap say nothing about the risk of sleep.
  if (window.has_cap) return;
  queueing_violation_excess_ =
      std::lerp(queueing_violation_excess_, (allowance < 0 ? 1 : 0) - parameters.credit_per_window,
                1.0 / static_cast<double>(parameters.past_window_count));
  // Waking idle volumes does not relieve queueing, so stalls keep half of the allowance.
  const double stall_allowance = std::max(allowance, (allowance + other_slow_count) / 2);
  past_allowances_.push_back(stall_allowance * ToSeconds(window_duration_) /
                             ToSeconds(std::max(window.elapsed, window_duration_)));
  if (past_allowances_.size() > parameters.past_window_count) past_allowances_.pop_front();

  earned_credit_ += parameters.credit_per_window;
  const bool is_repaying =
      earned_credit_ > 1 + (parameters.credit_per_window / 2) && earned_credit_ < 2;
  if (!is_repaying) violation_credit_ += parameters.credit_per_window;
  met_window_count_ = allowance >= 0 && stall_count > allowance ? 0 : met_window_count_ + 1;
  // Queueing uses up credit but causes no debt, because no number of spinning disks would repay it.
  if (stall_count > allowance && (allowance >= 0 || violation_credit_ >= 1)) violation_credit_ -= 1;
  violation_credit_ = std::clamp(violation_credit_, parameters.min_violation_credit,
                                 parameters.max_violation_credit);
}

}  // namespace spindown
