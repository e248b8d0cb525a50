#include "policy/sleep/violation_model.h"

#include <algorithm>
#include <cmath>

namespace spindown {

ViolationModel::ViolationModel(std::span<const AllowanceScenario> scenarios, const WakeRisk& surges,
                               Duration window_duration)
    : surges_(surges), window_seconds_(ToSeconds(window_duration)) {
  for (const AllowanceScenario& scenario : scenarios) stalls_.push_back({scenario});
}

void ViolationModel::AddExposure(const StallRisk& risk, double old_share, double new_share) {
  exposed_surge_share_ += risk.surge_share * (new_share - old_share);
  for (const auto [rate, size] : {risk.bursts, risk.unscheduled_starts}) {
    for (Stalls& stalls : stalls_) {
      stalls.AddWakes(-rate * window_seconds_, size * old_share);
      stalls.AddWakes(rate * window_seconds_, size * new_share);
    }
  }
}

double ViolationModel::GetProbability() const {
  const double surge_size = surges_.stalls_per_wake * exposed_surge_share_;
  double probability =
      surge_size > 0 ? surges_.wakes_per_second * window_seconds_ * std::exp(-1 / surge_size) : 0;
  for (const Stalls& stalls : stalls_) {
    probability += stalls.scenario.probability * stalls.GetProbability();
  }
  return probability;
}

void ViolationModel::Stalls::AddWakes(double count, double size) {
  // Larger sizes would dominate the variance, and so distort the tail of the small ones.
  constexpr double kMaxSummedShare = 0.25;
  if (size > kMaxSummedShare * scenario.allowance) {
    const double large_count =
        count * (std::exp(-scenario.allowance / size) - std::exp(-1 / kMaxSummedShare));
    large_wake_count += large_count;
    count -= large_count;
    size = kMaxSummedShare * scenario.allowance;
  }
  mean += count * size;
  half_variance += count * size * size;
}

double ViolationModel::Stalls::GetProbability() const {
  if (half_variance <= 0 || mean <= 0) return large_wake_count;
  const double size = half_variance / mean;
  const double expected_count = mean / size;
  const double allowed_count = scenario.allowance / size;
  const double tail = 0.5 * std::erfc(std::sqrt(allowed_count) - std::sqrt(expected_count)) *
                      std::sqrt(std::sqrt(expected_count / allowed_count));
  return large_wake_count + std::min(expected_count, tail);
}

}  // namespace spindown
