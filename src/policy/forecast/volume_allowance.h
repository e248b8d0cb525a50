#pragma once

#include <cstdint>

namespace spindown {

// The slow reads that the latency target allows one volume, from its own reads. The totals are
// exponentially weighted. Part of the metadata format.
struct VolumeAllowance {
  double observed_seconds = 0;
  double read_count = 0;
  double stalled_read_count = 0;
  double queued_read_count = 0;  // Slow reads that did not stall.

  // Multiplies the totals by `factor`, and adds `elapsed_seconds` of observation.
  void Decay(double factor, double elapsed_seconds);
  // Takes the increments of the volume's counters in one report.
  void AddReads(uint64_t count, uint64_t slow_count, uint64_t stalled_count);

  // True if the volume has too few reads for a percentile. The target does not apply to it alone.
  bool IsRarelyRead() const;
  // True if it would still meet the target after one more wake of an expected `stalls_per_wake`.
  // Also true if queueing alone makes it miss the target by far.
  // `slow_share` is the share of slow reads that the target allows.
  bool CanAffordWake(double slow_share, double stalls_per_wake) const;
  // From 0 while queueing uses little of the allowance, to 1 once it nearly uses all of it.
  double GetQueueingPressure(double slow_share) const;
};

}  // namespace spindown
