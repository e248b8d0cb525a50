#pragma once

#include <absl/container/inlined_vector.h>

#include <deque>
#include <span>
#include <vector>

#include "metadata/roles_record.h"
#include "policy/forecast/rate_estimator.h"
#include "policy/sleep/violation_model.h"

namespace spindown {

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
  // The index of a candidate that deepens this sleep, and that competes once this one is selected.
  std::optional<size_t> successor;
  bool is_successor = false;
};

// Spends the slow reads that the latency target allows on the sleeps that save the most energy. The
// target must hold in nearly every window, so the budget bounds the probability that a
// window's stalls exceed its allowance, not their mean.
class StallBudget {
 public:
  struct Sample {
    Duration elapsed{};
    uint64_t read_count = 0;
    uint64_t slow_read_count = 0;
    uint64_t stalled_read_count = 0;
    WallTime wall_time;
    bool has_cap = false;
  };

  // Windows start at multiples of `window_duration` in wall time.
  StallBudget(double target_percentile, Duration window_duration)
      : slow_share_(1 - (target_percentile / 100)), window_duration_(window_duration) {}

  // Takes the reads of the whole cluster.
  void Observe(const Sample& sample);
  // Returns, for each candidate, whether it sleeps. Those with the fewest expected stalls for each
  // joule saved do.
  std::vector<bool> SelectSleepers(std::span<const StallRisk> risks,
                                   std::span<const SleepCandidate> candidates,
                                   const WakeRisk& surges = {}) const;
  double slow_share() const { return slow_share_; }
  // The slow reads per second that the target allows at the current read rate.
  double GetAllowedSlowRate() const { return slow_share_ * read_rate_.per_second(); }

  // True if queueing alone has violated one of the recent windows.
  bool has_recent_queueing_violation() const { return queueing_violation_hold_ > 0s; }

  // True if queueing alone violates more windows than the target allows.
  bool IsTargetUnreachable() const;

  // The next leader continues from the credit, which changes once in a window.
  StallCredit GetCredit() const { return {violation_credit_, earned_credit_, met_window_count_}; }
  void RestoreCredit(const StallCredit& credit) {
    violation_credit_ = credit.violation_credit;
    earned_credit_ = credit.earned_credit;
    met_window_count_ = credit.met_window_count;
  }

 private:
  std::vector<AllowanceScenario> ForecastAllowance() const;
  double GetMaxViolationProbability() const;
  void FinishWindow();

  double slow_share_;
  Duration window_duration_;
  RateEstimator read_rate_{5min};
  RateEstimator window_read_rate_{window_duration_ / 3};
  std::optional<Duration> window_offset_;  // Since the last multiple of the window duration.
  Sample window_;
  std::deque<double> past_allowances_;
  // Windows that may be violated, minus those that were. The first two are granted one period
  // early.
  double violation_credit_ = 1;
  double earned_credit_ = 0;
  uint32_t met_window_count_ = 0;  // Since the last one that stalls have violated.
  // The recent share of windows that queueing alone violates, less the allowed share.
  double queueing_violation_excess_ = 0;
  Duration queueing_violation_hold_{};  // Counts down.
};

}  // namespace spindown
