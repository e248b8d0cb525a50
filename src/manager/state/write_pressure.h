#pragma once

#include "manager/state/run_table.h"

namespace spindown::manager {

// Whether the writes of a volume are delayed until reclaim frees space.
class WritePressure {
 public:
  WritePressure(VolumeContext& volume, const RunTable& runs) : volume_(volume), runs_(runs) {}

  bool is_short_of_log_space() const { return is_short_of_log_space_; }
  void SetShortOfLogSpace(bool is_short) {
    if (is_short && !is_short_of_log_space_) {
      volume_.reclaim_requested().Notify();
      volume_.host().request_report();
    }
    is_short_of_log_space_ = is_short;
  }

  // If true, reclaim overrides the power policy.
  bool AreWritesDelayed() const {
    return is_short_of_log_space_ || runs_.GetBacklogFraction() >= kThrottleThreshold;
  }
  // True if `home` must be brought up to date even if that wakes its disk or boots its node.
  bool IsReclaimForced(const Run& run, const Home& home) const {
    return run.HasPendingData(home) && (home.watermark < run.forced_version || AreWritesDelayed());
  }

 private:
  VolumeContext& volume_;
  const RunTable& runs_;
  bool is_short_of_log_space_ = false;
};

}  // namespace spindown::manager
