#pragma once

#include <cstdint>
#include <optional>

#include "policy/sleep/violation_model.h"

namespace spindown {

// Learns how often the reads of many volumes of a quiet cluster start together. Such a surge stalls
// far more reads in one window than independent starts would.
class SurgeHistory {
 public:
  struct Sample {
    Duration elapsed{};
    bool is_cluster_busy = false;
    double starting_volume_share = 0;  // Of the volumes, those whose read rate has just jumped.
    uint64_t read_count = 0;
  };

  void Observe(const Sample& sample);
  // The size is the stalls if every volume slept, as a multiple of those that the target allows.
  WakeRisk EstimateRisk(Duration spin_up_time, double allowed_slow_share) const;

 private:
  struct Surge {
    Duration age{};
    uint64_t early_read_count = 0;
    uint64_t read_count = 0;
  };

  bool is_cluster_busy_ = false;
  std::optional<Surge> surge_;
  // Exponentially weighted totals.
  double quiet_seconds_ = 0;
  double surge_count_ = 0;
  double early_share_sum_ = 0;  // Of each surge: its early reads as a share of a window's reads.
};

}  // namespace spindown
