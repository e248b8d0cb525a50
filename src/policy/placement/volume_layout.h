#pragma once

#include <absl/container/inlined_vector.h>
#include <boost/container/flat_map.hpp>

#include <vector>

#include "base/boxed_vector.h"
#include "policy/observation.h"

namespace spindown {

// The runs of one volume that have their homes on the same disks.
struct HomeGroup {
  absl::InlinedVector<DiskId, 2> readable_disks;  // In gear order.
  BoxedVector<DiskId> copy_targets;               // Desired homes that a copy or a repair needs.
  double share = 0;                               // Of the volume's bytes.
  double read_share = 0;                          // Of the volume's home reads.
  BoxedVector<DiskId> damaged_disks;  // The readable ones that cannot serve all of a run.
  // `copy_targets` only confirm their watermarks, which a mounted disk does in standby.
  bool is_copy_complete = false;

  bool is_copying() const { return !copy_targets.empty() && !is_copy_complete; }
};

// The space that one volume occupies or has reserved on one disk.
struct DiskFootprint {
  uint64_t first_gear_bytes = 0;
  uint64_t other_gear_bytes = 0;
  uint64_t departing_bytes = 0;  // Of homes that the manager drops when their move completes.
  uint64_t home_count = 0;
  uint64_t unreserved_bytes = 0;  // The part of the other bytes that thin runs have not reserved.
};

// A summary of a volume's placement. Every plan scans its groups several times, so they are
// contiguous in memory.
struct VolumeLayout {
  std::vector<HomeGroup> groups;
  boost::container::flat_map<DiskId, DiskFootprint> footprints;
  std::vector<double> run_read_shares;
};

VolumeLayout BuildVolumeLayout(const VolumeRecord& record, const ObservedState& state,
                               std::vector<double> run_read_shares);

}  // namespace spindown
