#pragma once

#include <absl/container/inlined_vector.h>

#include <span>

#include "base/units.h"

namespace spindown {

// Poisson events that would wake a sleeping volume, with exponentially distributed sizes.
struct WakeRisk {
  double wakes_per_second = 0;
  double stalls_per_wake = 0;
};

// The events that would stall reads of an idle volume if all its disks were in standby.
struct StallRisk {
  WakeRisk bursts;
  WakeRisk unscheduled_starts;
  double surge_share = 0;  // Its share of the reads of a surge.
};

// One possible number of stalls that the target allows in the next window.
struct AllowanceScenario {
  double allowance = 0;
  double probability = 1;
};

// Estimates the probability that the stalls of a set of sleeping volumes exceed a window's
// allowance.
class ViolationModel {
 public:
  // See SurgeHistory::EstimateRisk for `surges`.
  ViolationModel(std::span<const AllowanceScenario> scenarios, const WakeRisk& surges,
                 Duration window_duration);

  // Raises the share of a volume's reads that would stall from `old_share` to `new_share`.
  void AddExposure(const StallRisk& risk, double old_share, double new_share);
  double GetProbability() const;

 private:
  // Wakes that exceed the allowance by themselves are counted. The sum of the others is
  // approximated by the compound Poisson distribution with exponential sizes that has its mean and
  // variance.
  struct Stalls {
    AllowanceScenario scenario;
    double large_wake_count = 0;
    double mean = 0;
    double half_variance = 0;

    void AddWakes(double count, double size);
    double GetProbability() const;
  };

  WakeRisk surges_;
  double exposed_surge_share_ = 0;
  double window_seconds_;
  absl::InlinedVector<Stalls, 12> stalls_;
};

}  // namespace spindown
