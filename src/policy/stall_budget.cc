#include "policy/stall_budget.h"

#include <algorithm>
#include <cmath>

namespace spindown {
namespace {

constexpr Duration kWindowDuration = 15min;
constexpr double kWindowSeconds = ToSeconds(kWindowDuration);
constexpr uint64_t kMinWindowReadCount = 1000;
constexpr size_t kRecentWindowCount = 8;
constexpr double kRateNoiseFactor = 1.25;
// 1% of the windows may miss the target. Each window earns most of that as credit, and each unit of
// credit doubles the planned risk, so that a violation is unlikely before it has been earned.
constexpr double kCreditPerWindow = 0.0075;
constexpr double kViolationRateWithoutCredit = 0.003;
constexpr double kMinViolationCredit = -2;
constexpr double kMaxViolationCredit = 2.5;
// Keeping a server powered costs ten times as much as keeping a disk spinning.
constexpr double kServerRiskFactor = 10;
// A sleeping volume keeps sleeping up to this multiple of the risk at which one may start to.
constexpr double kHysteresis = 3;

// Estimates the probability that the stalls of a set of sleeping volumes exceed an allowance.
class ViolationModel {
 public:
  explicit ViolationModel(double allowance) : allowance_(allowance) {}

  void Add(const SleepCandidate& candidate) {
    const double mean =
        candidate.bursts.wakes_per_second * kWindowSeconds * candidate.bursts.stalls_per_wake;
    burst_mean_ += mean;
    burst_half_variance_ += mean * candidate.bursts.stalls_per_wake;
    const WakeRisk& starts = candidate.unscheduled_starts;
    if (starts.stalls_per_wake > 0) {
      start_probability_ +=
          starts.wakes_per_second * kWindowSeconds * std::exp(-allowance_ / starts.stalls_per_wake);
    }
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
  double allowance_;
  double burst_mean_ = 0;
  double burst_half_variance_ = 0;
  double start_probability_ = 0;
};

double GetStallsPerJoule(const SleepCandidate& candidate) {
  const double stalls_per_second =
      (candidate.bursts.wakes_per_second * candidate.bursts.stalls_per_wake) +
      (candidate.unscheduled_starts.wakes_per_second *
       candidate.unscheduled_starts.stalls_per_wake);
  if (stalls_per_second <= 0) return 0;
  return stalls_per_second / (candidate.saved_watts * (candidate.is_sleeping ? kHysteresis : 1));
}

}  // namespace

void StallBudget::Observe(const Sample& sample) {
  read_rate_.AddSample(sample.read_count, sample.elapsed);
  window_.elapsed += sample.elapsed;
  window_.read_count += sample.read_count;
  window_.slow_read_count += sample.slow_read_count;
  window_.stalled_read_count += sample.stalled_read_count;
  if (window_.elapsed >= kWindowDuration && window_.read_count >= kMinWindowReadCount) {
    FinishWindow();
  }
}

std::vector<VolumeId> StallBudget::SelectVolumesToSleep(
    std::vector<SleepCandidate> candidates) const {
  std::ranges::stable_sort(candidates, {}, GetStallsPerJoule);
  const double max_probability = kViolationRateWithoutCredit * std::exp2(violation_credit_);
  ViolationModel accepted(GetStallAllowance());
  std::vector<VolumeId> selected_volumes;
  for (const SleepCandidate& candidate : candidates) {
    ViolationModel extended = accepted;
    extended.Add(candidate);
    const double factor = (candidate.saves_server ? kServerRiskFactor : 1) /
                          (candidate.is_sleeping ? 1 : kHysteresis);
    if (extended.GetProbability() > std::max(factor * max_probability, accepted.GetProbability())) {
      continue;
    }
    accepted = extended;
    selected_volumes.push_back(candidate.volume);
  }
  return selected_volumes;
}

// The lower quartile of recent windows ignores a temporary rise of the read rate, such as a backup
// job. The current rate replaces it after a fall that noise does not explain.
double StallBudget::GetStallAllowance() const {
  double allowance = GetAllowedSlowRate() * kWindowSeconds;
  if (!recent_allowances_.empty()) {
    std::vector<double> sorted(recent_allowances_.begin(), recent_allowances_.end());
    std::ranges::sort(sorted);
    allowance = std::min(kRateNoiseFactor * allowance, sorted[sorted.size() / 4]);
  }
  return std::max({allowance, slow_share_ * kMinWindowReadCount, 1.0});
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
  if (recent_allowances_.size() > kRecentWindowCount) recent_allowances_.pop_front();

  const bool is_violated_by_stalls = allowance >= 0 && stall_count > allowance;
  violation_credit_ =
      std::clamp(violation_credit_ + kCreditPerWindow - (is_violated_by_stalls ? 1 : 0),
                 kMinViolationCredit, kMaxViolationCredit);
  window_ = {};
}

}  // namespace spindown
