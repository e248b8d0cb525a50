#pragma once

// What the policy has accumulated from the observations so far.

#include <optional>

#include "policy/forecast/read_history.h"
#include "rpc/control_messages.h"

namespace spindown {

// See cycle_budget.h for the start/stop budget of both.
struct LearnedDisk {
  double cycle_credit = 0;  // The spin-ups and boots that its budget allows now.
  CounterTracker spin_up_counter;
  // Of the client reads that exceeded the latency target at the disk itself.
  CounterTracker slow_read_counter;
  RateEstimator slow_read_rate{5min};
};

struct LearnedNode {
  Duration age{};  // Since the first observation.
  std::optional<BootId> charged_boot_id;
  Duration budget_age{};
  bool has_unsaved_cycles = false;
};

// What each plan sums over all volumes, copied from a LearnedVolume into contiguous memory.
struct VolumeActivity {
  double written_byte_rate = 0;
  double queued_slow_read_rate = 0;
  std::optional<TimePoint> last_jump_time;
  bool is_almost_steady = false;
};

// It describes the volume at `sample_time`, which is the last plan that has updated the volume.
struct LearnedVolume {
  std::optional<TimePoint> sample_time;
  Duration age{};  // Since the first observation.
  // A previous leader had put it to sleep: it has a stored history, and no disk of it spun.
  bool was_found_sleeping = false;
  VolumeCounters counters;
  uint64_t write_count = 0;  // During `age`.
  ReadHistory history;
  RateEstimator read_rate{10min};
  RateEstimator home_read_rate{1min};
  RateEstimator queued_slow_read_rate{5min};
  RateEstimator write_rate{2min};
  RateEstimator recent_write_rate{10s};
  RateEstimator written_byte_rate{2min};
  RateEstimator recent_written_byte_rate{10s};
  std::optional<TimePoint> last_stall_time;
  std::optional<TimePoint> last_jump_time;  // Of its read rate; see SurgeHistory.

  // See usage_learner.h.
  VolumeCounters sampled_counters;
  std::optional<uint32_t> congested_run;  // The last run whose reads queued beyond the target.
};

}  // namespace spindown
