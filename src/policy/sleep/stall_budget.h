#pragma once

#include <absl/container/inlined_vector.h>

#include <deque>
#include <span>
#include <vector>

#include "policy/forecast/read_history.h"

namespace spindown {

// The events that would stall reads of an idle volume if all its disks were in standby.
struct StallRisk {
  WakeRisk bursts;
  WakeRisk unscheduled_starts;
};

// A disk, or a set of disks, that serves only idle volumes.
struct SleepCandidate {
  struct Exposure {
    size_t risk_index = 0;
    double share = 1;  // Of that volume's reads.
  };

  bool is_sleeping = false;
  bool saves_server = false;
  double saved_watts = 0;
  absl::InlinedVector<Exposure, 4> exposures;  // At most one for each volume.
};

// Spends the slow reads that the latency target allows on the sleeps that save the most energy. The
// target must hold in nearly every 15-minute window, so the budget bounds the probability that a
// window's stalls exceed its allowance, not their mean.
class StallBudget {
 public:
  struct Sample {
    Duration elapsed{};
    uint64_t read_count = 0;
    uint64_t slow_read_count = 0;
    uint64_t stalled_read_count = 0;
  };

  explicit StallBudget(double target_percentile) : slow_share_(1 - (target_percentile / 100)) {}

  // Takes the reads of the whole cluster.
  void Observe(const Sample& sample);
  // Returns, for each candidate, whether it sleeps. Those with the fewest expected stalls for each
  // joule saved do.
  std::vector<bool> SelectSleepers(std::span<const StallRisk> risks,
                                   std::span<const SleepCandidate> candidates) const;
  // The slow reads per second that the target allows at the current read rate.
  double GetAllowedSlowRate() const { return slow_share_ * read_rate_.per_second(); }

  // True if queueing alone has violated one of the recent windows.
  bool has_recent_queueing_violation() const { return queueing_violation_hold_ > 0s; }

 private:
  double GetStallAllowance() const;
  void FinishWindow();

  double slow_share_;
  RateEstimator read_rate_{5min};
  Sample window_;
  std::deque<double> recent_allowances_;
  // Windows that stalls were allowed to violate, minus those that they did violate.
  double violation_credit_ = 0;
  Duration queueing_violation_hold_{};  // Counts down.
};

}  // namespace spindown
