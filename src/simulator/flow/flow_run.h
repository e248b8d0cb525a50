#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "simulator/flow/flow_disk.h"

namespace spindown::flow {

// Logged writes that a home lacks.
struct Backlog {
  TimePoint start_time = TimePoint::max();  // Of the oldest write.
  double working_set_write_count = 0;
  // Both omit what later writes have overwritten.
  double size = 0;
  double range_count = 0;

  bool empty() const { return start_time == TimePoint::max(); }
};

struct FlowHome {
  FlowDisk* disk = nullptr;
  HomeId id = 0;
  uint32_t report_index = 0;   // In VolumeReport::home_disks.
  double uncopied_size = 0;    // Nonzero until a migration has filled it.
  Backlog backlog;             // Since the start of `pass`.
  Backlog pass;                // What its current reclaim pass writes.
  double pass_unit_count = 0;  // The snapshot units that the pass reads first.
  double pass_progress = 0;    // From 0 to 1.

  bool is_readable() const { return uncopied_size == 0; }
  TimePoint GetOldestPendingTime() const { return std::min(pass.start_time, backlog.start_time); }
};

struct FlowRun {
  ByteRange range;
  double share = 0;  // Of the volume's size. 0 for a run of the snapshot store.
  absl::InlinedVector<FlowHome, 2> homes;
  double pending_unit_count = 0;    // Overwritten, and not yet preserved for a snapshot.
  uint32_t waiting_read_count = 0;  // For a boot.
};

}  // namespace spindown::flow
