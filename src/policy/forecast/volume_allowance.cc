#include "policy/forecast/volume_allowance.h"

#include <algorithm>

#include "policy/parameters.h"

namespace spindown {

void VolumeAllowance::Decay(double factor, double elapsed_seconds) {
  observed_seconds = (observed_seconds * factor) + (elapsed_seconds * (1 + factor) / 2);
  read_count *= factor;
  stalled_read_count *= factor;
  queued_read_count *= factor;
}

void VolumeAllowance::AddReads(uint64_t count, uint64_t slow_count, uint64_t stalled_count) {
  read_count += static_cast<double>(count);
  // A manager cannot see that reads have waited in the client's queue behind the stalled ones.
  if (stalled_count > 0) {
    stalled_read_count += static_cast<double>(count);
  } else {
    queued_read_count += static_cast<double>(slow_count);
  }
}

bool VolumeAllowance::IsRarelyRead() const {
  return read_count * ToSeconds(168h) <=
         kParameters.allowance.max_rare_reads_per_week * observed_seconds;
}

bool VolumeAllowance::CanAffordWake(double slow_share, double stalls_per_wake) const {
  const PolicyParameters::Allowance& parameters = kParameters.allowance;
  const double allowed_count = slow_share * read_count;
  // Spinning disks do not repair a miss that queueing causes.
  const bool is_missed = queued_read_count > parameters.lost_target_factor *
                                                 (allowed_count + parameters.prior_allowed_count);
  return IsRarelyRead() || is_missed ||
         stalled_read_count + queued_read_count + (parameters.wake_size_factor * stalls_per_wake) <=
             parameters.spent_share * allowed_count;
}

double VolumeAllowance::GetQueueingPressure(double slow_share) const {
  const PolicyParameters::Allowance& parameters = kParameters.allowance;
  if (queued_read_count == 0) return 0;
  const double share =
      queued_read_count / ((slow_share * read_count) + parameters.prior_allowed_count);
  return std::clamp((share - parameters.min_pressure_share) /
                        (parameters.spent_share - parameters.min_pressure_share),
                    0.0, 1.0);
}

}  // namespace spindown
