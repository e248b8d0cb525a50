#include "policy/forecast/surge_history.h"

#include "policy/forecast/rate_estimator.h"
#include "policy/parameters.h"

namespace spindown {

void SurgeHistory::Observe(const Sample& sample) {
  const PolicyParameters::Surges& parameters = kParameters.surges;
  const double decay = GetDecayFactor(sample.elapsed, kParameters.history.history_time_constant);
  for (double* total : {&quiet_seconds_, &surge_count_, &early_share_sum_}) *total *= decay;
  is_cluster_busy_ = sample.is_cluster_busy;
  if (!surge_) {
    if (is_cluster_busy_) return;
    quiet_seconds_ += ToSeconds(sample.elapsed);
    if (sample.starting_volume_share >= parameters.min_volume_share) surge_ = Surge();
    return;
  }
  surge_->age += sample.elapsed;
  surge_->read_count += sample.read_count;
  if (surge_->age <= parameters.early_time) surge_->early_read_count += sample.read_count;
  if (surge_->age < parameters.measured_time) return;
  if (surge_->early_read_count > 0) {
    surge_count_ += 1;
    early_share_sum_ +=
        static_cast<double>(surge_->early_read_count) / static_cast<double>(surge_->read_count);
  }
  surge_.reset();
}

WakeRisk SurgeHistory::EstimateRisk(Duration spin_up_time, double allowed_slow_share) const {
  if (is_cluster_busy_ || surge_count_ <= 0 || quiet_seconds_ <= 0) return {};
  const double stalled_share = early_share_sum_ / surge_count_ * ToSeconds(spin_up_time) /
                               ToSeconds(kParameters.surges.early_time);
  return {surge_count_ / quiet_seconds_, stalled_share / allowed_slow_share};
}

}  // namespace spindown
